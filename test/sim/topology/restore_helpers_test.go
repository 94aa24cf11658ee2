package topology_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/test/labtest"
)

// applyToSimulated does what `regrow apply` does, with an edit of the text that was last applied.
func applyToSimulated(t *testing.T, c *labtest.Cluster, edit func(string) string) error {
	client, err := c.Admin()
	c.Must(err)
	defer client.Close()
	text := client.Cluster().Edition.Text
	if edit(text) == text {
		t.Fatal("the edit changes nothing")
	}
	reviewed, err := client.Review(t.Context(), admin.Change{File: "cluster.yaml", Text: []byte(edit(text))})
	if err == nil {
		_, err = client.Apply(t.Context(), reviewed)
	}
	return err
}
