package commands_test

import (
	"encoding/json"
	"image/png"
	"os"
	"path/filepath"
	"testing"

	"github.com/regrow-archive/regrow/test/labtest"
)

// The field names are spelled out here because outside programs rely on them.
func TestPlanPrintsItsInterfaceAndDraws(t *testing.T) {
	t.Parallel()
	picture := filepath.Join(t.TempDir(), "codes.png")
	out, err := labtest.Regrow(t, "plan", "--json", "--plot", picture)
	if err != nil {
		t.Fatal(err)
	}
	var plan struct {
		Recommended string   `json:"recommended"`
		Warnings    []string `json:"warnings"`
		Profiles    []struct {
			Name      string               `json:"name"`
			Storage   float64              `json:"storage_overhead"`
			Tolerated int                  `json:"tolerated_failures"`
			Cost      float64              `json:"yearly_cost"`
			Repair    []map[string]float64 `json:"repair"`
		} `json:"profiles"`
	}
	if err := json.Unmarshal(out, &plan); err != nil || plan.Recommended == "" || len(plan.Warnings) == 0 || len(plan.Profiles) != 5 {
		t.Fatalf("%v in %s", err, out)
	}
	for _, p := range plan.Profiles {
		if p.Name == "" || p.Storage <= 1 || p.Tolerated == 0 || p.Cost == 0 || len(p.Repair) < 10 {
			t.Fatalf("%+v", p)
		}
		site := p.Repair[len(p.Repair)-1]
		if site["lost_in_site"] != float64(len(p.Repair)) || site["same_site"] == 0 || site["optimum_cross_site"] == 0 ||
			site["cross_site"] < site["optimum_cross_site"] {
			t.Errorf("%s rebuilds a whole site with %v", p.Name, site)
		}
	}
	file, err := os.Open(picture)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := png.Decode(file); err != nil {
		t.Error(err)
	}
}
