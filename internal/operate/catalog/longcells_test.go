package catalog_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

func TestARestrictionIsFoundInACellOfAnyLength(t *testing.T) {
	for _, column := range []string{
		"release_date=DE: 2099-03-01T00:00:00Z, AT: 2099-03-01T00:00:00Z, CH: 2099-04-01T00:00:00Z, LU: 2099-04-01",
		"release_date=" + strings.Repeat("DE:01.03.2001|", 1000) + "LU:01.04.2099",
		`rights={""territory"":""DE"",""terms"":""https://example.com/terms"",""from"":""2099-03-01T00:00:00Z""}`,
		`rights={""territory"":""DE"",""type"":""SVOD"",""from"":""2001-03-01T00:00:00Z"",""to"":""2003-03-01T00:00:00Z""}`,
		"notes=Do not publish before 2099-03-01, since the distributor has an exclusive cinema window",
		"x=The distributor has an exclusive cinema window, so this film must not play before 3/31/2099.",
		"status=Taken down after a complaint by the rights holder",
		"Rights Status=On hold until the label has answered our letter about the music",
		"embargo=The distributor asked for this on 2001-03-01, and has not yet said how long it will last",
	} {
		assert.ErrorContains(t, readColumn(column), "looks like a restriction", column)
	}
}

func TestHarmlessProseAndLinksRefuseNothing(t *testing.T) {
	for _, column := range []string{
		"description=On 1 March 2099, the last ship leaves the Earth. Its crew is not told where it is going.",
		"public_description=Private Miller is not sure of his future, and so he leaves the army for the sea.",
		"access=Open access. This item may not be reproduced without the permission of the library.",
		"thumbnail_url=https://example.com/posters/harbour.jpg?sv=2001-03-01&se=2099-03-01T00:00:00Z&sig=abcdef",
		"license=Apache License, Version 2.0, January 2004, whose whole text is at https://example.com/2004-01-01/",
		"release_date=DE: 2001-03-01T00:00:00Z, AT: 2001-03-01T00:00:00Z, CH: 2001-04-01T00:00:00Z, LU: 2001-04-01",
		"x=2001-03-01: the tape was found in the cellar of the town hall, and was cleaned and copied there",
		"x=Made with encoder 10.2.2099.14, from the reels with the numbers 12099-03-01 and 2099-03-0123",
		"valid_to=DE: 9999-12-31T00:00:00Z, AT: 9999-12-31T00:00:00Z, CH: 9999-12-31T00:00:00Z, LU: 9999-12-31",
	} {
		assert.NoError(t, readColumn(column), column)
	}
}

func TestAFlagThatIsWrittenAsAFractionOrACrossSaysNo(t *testing.T) {
	for _, column := range []string{"published=0.0", "published=✗", "active=❌"} {
		assert.ErrorContains(t, readColumn(column), "looks like a restriction", column)
	}
	for _, column := range []string{"published=1.0", "on_air=0:00", "views=0.0"} {
		assert.NoError(t, readColumn(column), column)
	}
}

func TestARestrictionInWordsIsFoundInLongProse(t *testing.T) {
	for _, column := range []string{
		"notes=Do not publish before 1 March 2099, since the distributor has an exclusive cinema window",
		"status=The rights holder complained, and so the film was taken down",
	} {
		err := readColumn(column)
		known.Bug(t, "An error is expected", func(t require.TestingT) { require.Error(t, err) })
	}
}

func TestALongCellHidesNothingThatAShortOneShows(t *testing.T) {
	for _, column := range []string{
		"status_text=Taken down after a complaint by the rights holder",
		"availability=" + strings.Repeat("US 2099-03-01/2099-09-01; ", 4),
		"release_date=" + strings.Repeat("US 2099年3月1日; ", 12),
	} {
		err := readColumn(column)
		known.Bug(t, "An error is expected", func(t require.TestingT) { require.Error(t, err) })
	}
}
