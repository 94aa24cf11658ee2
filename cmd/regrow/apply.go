package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

type applyCmd struct {
	File   string `arg:"" type:"existingfile" help:"The cluster file, as it should be."`
	DryRun bool   `help:"Only show what it would do."`
	Yes    bool   `help:"Do not ask."`
	// Abandon removes a node without waiting for its slots to move. It is off because their fragments are lost until they are rebuilt.
	// It also removes a site's last gateway or healer before a successor runs. Name only what is stolen or gone for good. See
	// journal/topology.md.
	Abandon []string `help:"Processes that are stolen or lost for good: nodes, which may be removed with their slots, or a site's last gateway or healer." placeholder:"NAME"`
	// Offline changes the topology without the cluster map. It is off because the review then cannot see the volumes. Use it only
	// while the map is down, or to remove a thief who keeps changing it. See journal/topology.md and
	// journal/bug-stolen-server-vetoes-removal.md.
	Offline bool `help:"The cluster map is down, or a stolen gateway or healer keeps changing it: tell the healers directly. No node can then be removed or moved."`
	clusterFlags
}

func (*applyCmd) Help() string {
	return "It shows what differs, what needs a restart, and what will move at what price. It refuses what would endanger data. " +
		"Then it asks, makes the next version of the topology, and issues the certificates of new processes. Every running " +
		"process has it within seconds. Run it where pki/authority is kept: beside FILE, unless you name another cluster.\n\n" +
		example("regrow apply tidewater/cluster.yaml --dry-run", "regrow apply bigger.yaml --dir /tmp/lab --yes")
}

// keys are beside the file, unless another cluster is named.
func (c *applyCmd) keys() pki.Folder {
	flags := c.clusterFlags
	if flags.Dir == "" {
		flags.Cluster = cmp.Or(flags.Cluster, os.Getenv(clusterVariable), c.File)
	}
	return flags.keys()
}

func warnOfDoubts(path string, clusterFile []byte) {
	for _, doubt := range topology.Doubts(path, clusterFile) {
		fmt.Fprintf(os.Stderr, "Warning: %s.\n", doubt)
	}
}

func (c *applyCmd) Run(ctx context.Context) error {
	text, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	warnOfDoubts(c.File, text)
	cluster, err := admin.OpenOffline(c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	change := admin.Change{File: c.File, Text: text, Abandon: c.Abandon, Offline: c.Offline}
	var result struct {
		*admin.Reviewed
		Applied *admin.Applied `json:"applied,omitempty"`
	}
	if result.Reviewed, err = cluster.Review(ctx, change); err != nil {
		return err
	}
	same := cluster.Cluster().Edition.File() == string(text)
	if !c.JSON {
		if err := c.print(nil, func(w io.Writer) { printReview(w, result.Reviewed) }); err != nil {
			return err
		}
	}
	switch {
	case len(result.Refusals) > 0:
		err = admin.ErrRefused
	case !c.DryRun && !same:
		result.Applied, err = c.apply(ctx, cluster, result.Reviewed)
	case !c.DryRun:
		if !c.Offline {
			err = cluster.Confirm(ctx)
		}
		if err == nil {
			result.Applied, err = cluster.Resume(ctx)
		}
	}
	return errors.Join(err, c.print(result, func(w io.Writer) { printApplied(w, result.Applied) }))
}

func (c *applyCmd) apply(ctx context.Context, cluster *admin.Client, shown *admin.Reviewed) (*admin.Applied, error) {
	if c.Yes {
		return cluster.Apply(ctx, shown)
	}
	fmt.Fprint(os.Stderr, "\nApply this? Type yes: ")
	if answer, _ := bufio.NewReader(os.Stdin).ReadString('\n'); strings.TrimSpace(answer) != "yes" {
		return nil, errors.New("nothing was changed; answer yes, or give --yes")
	}
	fresh, err := cluster.Review(ctx, shown.Change) // the question may have waited for hours
	if err != nil {
		return nil, err
	} else if len(fresh.Refusals) > 0 || !reflect.DeepEqual(fresh.Differences, shown.Differences) {
		return nil, errors.New("the cluster has changed meanwhile, so nothing was applied; run this again")
	}
	return cluster.Apply(ctx, fresh)
}

func printReview(w io.Writer, r *admin.Reviewed) {
	if len(r.Differences) == 0 {
		fmt.Fprintf(w, "No setting differs from version %d of the topology.\n", r.From)
	} else {
		fmt.Fprintf(w, "From version %d of the topology:\n", r.From)
	}
	for _, d := range r.Differences {
		what := fmt.Sprintf("%s: %s → %s", d.Setting, cmp.Or(d.Was, "none"), cmp.Or(d.Is, "none"))
		if d.Setting == "process" && d.Is == "" {
			what = "remove " + d.Was
		} else if d.Setting == "process" {
			what = "add " + d.Is
		}
		if len(d.Of) > 0 {
			what += " (" + report.Some(d.Of) + ")"
		}
		row(w, describeEffect(d.Effect), what)
	}
	if r.MovedBytes > 0 {
		fmt.Fprintf(w, "About %s will move to the new room, inside the sites.\n", units.Bytes(r.MovedBytes))
	}
	if r.ShiftedBytes > 0 {
		fmt.Fprintf(w, "About %s will move to other sites, with %s over the links.\n", units.Bytes(r.ShiftedBytes), units.Bytes(r.CrossSiteBytes))
	}
	if r.Seconds > 0 {
		fmt.Fprintf(w, "Within the links' budgets, that takes at least %s.\n", units.Seconds(max(r.Seconds, 1)))
	}
	if r.RebuiltBytes > 0 {
		fmt.Fprintf(w, "About %s must be rebuilt, with %s between sites.\n", units.Bytes(r.RebuiltBytes), units.Bytes(r.CrossSiteBytes))
	}
	if r.MovedBytes+r.ShiftedBytes+r.RebuiltBytes > 0 {
		fmt.Fprintf(w, "That traffic costs %s.\n", units.Dollars(r.Dollars))
	}
	if was, is := units.Dollars(r.YearlyCostWas), units.Dollars(r.YearlyCostIs); was != is {
		fmt.Fprintf(w, "The forecast of a year's bill goes from %s to %s.\n", was, is)
	}
	for _, note := range r.Notes {
		paragraph(w, "", note)
	}
	for _, refusal := range r.Refusals {
		fmt.Fprintln(w)
		paragraph(w, "REFUSED: ", refusal)
	}
}

func describeEffect(e topology.Effect) string {
	var roles []string
	for _, role := range e.Restart {
		roles = append(roles, string(role))
	}
	switch {
	case e.Fixed:
		return "fixed"
	case e.Own:
		return "restart it"
	case len(roles) > 0:
		return "restart every " + strings.Join(roles, ", ")
	}
	return "live"
}

func printApplied(w io.Writer, a *admin.Applied) {
	if a == nil {
		return
	}
	fmt.Fprintf(w, "\nApplied version %d, and told the healers of %s. `regrow status` shows who runs it.\n", a.Version, units.Plural(a.Sites, "site"))
	var names []string
	for i, issued := range a.Issued {
		if i == 0 || issued.Name != a.Issued[i-1].Name {
			names = append(names, issued.Name)
		}
	}
	if len(names) > 0 {
		paragraph(w, "", "Issued certificates. Copy pki/trust and pki/identity/NAME to the machines of "+report.Some(names)+".")
	}
}

type topologyCmd struct{ clusterFlags }

func (*topologyCmd) Help() string {
	return "It asks the healers for the latest version, and keeps that in pki/trust, where the other commands read it.\n\n" +
		example("regrow topology --cluster tidewater/cluster.yaml > tidewater/cluster.yaml")
}

func (c *topologyCmd) Run(ctx context.Context) error {
	cluster, err := admin.OpenOffline(c.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	sites, err := cluster.Fetch(ctx)
	if err != nil {
		return err
	}
	e := cluster.Cluster().Edition
	if c.JSON {
		return c.print(map[string]any{"version": e.Version, "text": e.File(), "sites_asked": sites}, nil)
	}
	fmt.Fprintf(os.Stderr, "This is version %d, the latest known to this machine and the healers of %s.\n", e.Version, units.Plural(sites, "site"))
	_, err = os.Stdout.WriteString(e.File())
	return err
}
