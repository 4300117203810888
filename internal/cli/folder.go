package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/catalog"
)

func scanCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "scan FOLDER|s3://BUCKET/PREFIX",
		Short: "Print a folder of videos as a catalogue",
		Long: `Print the catalogue that importing a folder would use, to see its ids or to edit it first.
No cluster is needed, and no video is opened. A bucket is listed with this machine's keys.`,
		Example: "  wick catalog scan ~/Videos > titles.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			listing, err := scan(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			for _, problem := range listing.Bad {
				fmt.Fprintln(cmd.ErrOrStderr(), "Left out:", printable(problem.String()))
			}
			printLines(cmd.ErrOrStderr(), listing.Notes)
			_, err = cmd.OutOrStdout().Write(listing.CSV)
			return err
		},
	}
}

func scan(ctx context.Context, place string) (catalog.Listing, error) {
	if strings.HasPrefix(place, bucket.Scheme) {
		return listBucket(ctx, place)
	}
	return catalog.FromFolder(place)
}
