package docs_test

import (
	"flag"
	"os"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/docs/openapi"
)

var update = flag.Bool("update", false, "write docs/openapi.yaml afresh")

func TestTheOpenAPIFileIsWhatTheCodeDeclares(t *testing.T) {
	const path = "../../docs/openapi.yaml"
	declared, err := openapi.Generate("../..")
	require.NoError(t, err)
	if *update {
		require.NoError(t, os.WriteFile(path, []byte(declared), 0o644))
	}
	written, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, declared == string(written), "docs/openapi.yaml is out of date: run go test ./test/docs -run OpenAPI -update")

	doc, err := openapi3.NewLoader().LoadFromData(written)
	require.NoError(t, err)
	require.NoError(t, doc.Validate(t.Context()))
	for _, item := range doc.Paths.Map() {
		for _, operation := range item.Operations() {
			require.Regexp(t, `^[A-Z]\w+s `, operation.Summary, "%s needs a variable of that name, with a comment", operation.OperationID)
		}
	}
}
