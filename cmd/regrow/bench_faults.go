package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/testbed/bench/faults"
)

// benchFaultsCmd has modes that are off so that the usual run stays short. Each finds other bugs, which is not a gain that was
// measured. test/README.md describes them, and journal/promise-checks.md lists their runs.
type benchFaultsCmd struct {
	Profile       string `default:"by-seed" enum:"by-seed,rs,msr,mbr,hybrid,local" help:"The code. With by-seed, any five seeds in a row cover all five."`
	LocalParities int    `default:"2" help:"With --profile local: the parities in each site."`
	Rounds        int    `default:"4" help:"Rounds of about ten faults each."`
	Ailing        *int   `help:"More rounds, of hung, failed, slow and rotten disks and of faults for etcd leaders (default: a third of --rounds)." placeholder:"N"`
	// Partial is for changes to how writes get past a site that has failed in part.
	Partial int `help:"More rounds, in which a site loses only some of its roles, or its etcd members' disks hang. The run then begins with read-only and hung disks." placeholder:"N"`
	// Copies is for changes to CopyObject or to conditional commits.
	Copies bool `help:"Have the clients copy objects too, also onto the same key."`
	// Merge is for changes to the restore, which must then alter no answer.
	Merge bool    `help:"After each round, seek lost objects, of which there are none."`
	Rate  float64 `default:"100" help:"Requests a second."`
	// Rest is for changes to recoding, which runs only in calm.
	Rest time.Duration `help:"Calm after each round. With 30s, the next round meets recoding." placeholder:"DURATION"`
	// Beyond is for changes to the fence and to reads that must fail. It cannot demand that nothing is lost. See journal/rollback.md.
	Beyond bool `help:"Go past the tolerances, where an answer must be right or an error."`
	// Tiny is for changes to repair's pages and batches: see lab.Options.TinySteps.
	Tiny bool   `name:"tiny-steps" help:"As for lab up."`
	Dir  string `help:"An empty folder for the lab, its logs and the record (default: kept only on failure)." placeholder:"D" type:"path"`
	seedFlag
	outputFlags
}

func (*benchFaultsCmd) Help() string {
	return "Starts a lab, and breaks it while clients at every site read and write. " +
		"Every request and answer is recorded, and checked against the promises in docs/promises.md.\n\n" +
		example("regrow bench faults --seed 7", "regrow bench faults --profile mbr --beyond")
}

func (c *benchFaultsCmd) Validate() error {
	ailing := c.Ailing != nil && *c.Ailing > 0
	switch {
	case c.Rounds < 0 || c.Rounds == 0 && !ailing && c.Partial <= 0 || c.Rate <= 0:
		return errors.New("--rate must be above 0, and so must --rounds or --ailing, or --partial")
	case (c.Partial > 0 || c.Merge) && c.Beyond:
		return errors.New("--partial and --merge stay within the tolerances; leave out --beyond")
	case ailing && c.Beyond:
		return errors.New("--ailing rounds stay within the tolerances; leave out --beyond")
	}
	return nil
}

func (c *benchFaultsCmd) Run(ctx context.Context) (err error) {
	var b bars
	o := faults.Options{
		Seed: c.seed(), Profile: c.Profile, Rounds: c.Rounds, Rate: c.Rate, Rest: c.Rest, Beyond: c.Beyond, Dir: c.Dir, TinySteps: c.Tiny,
		Partial: c.Partial, Copies: c.Copies, Merge: c.Merge,
	}
	o.Extra, o.Ailing = c.LocalParities-code.UsualParities, c.Rounds/3
	override(&o.Ailing, c.Ailing)
	o.Step = func(name string) { b.begin("%s", name) }
	if profiles := code.Profiles(); o.Profile == "by-seed" {
		o.Profile = profiles[o.Seed%uint64(len(profiles))]
	}
	if c.Dir == "" {
		if o.Dir, err = os.MkdirTemp("", "regrow-faults-"); err != nil {
			return err
		}
	}
	report, err := faults.Run(ctx, o)
	b.end()
	if err == nil {
		err = c.print(report, func(w io.Writer) { printFaults(w, report) })
	}
	if err == nil && len(report.Breaches) > 0 {
		err = errors.New("a promise was broken, which is a bug; please report it")
	}
	if c.Dir == "" && (err == nil || ctx.Err() != nil) {
		return errors.Join(err, os.RemoveAll(o.Dir))
	} else if err != nil {
		return fmt.Errorf("seed %d: %w; the logs and history.jsonl are in %s", o.Seed, err, o.Dir)
	}
	return nil
}

func printFaults(w io.Writer, r *faults.Report) {
	const shown = 5
	fmt.Fprintf(w, "\nSeed %d, profile %s, %.0f s.\n\n", r.Seed, r.Profile, r.Seconds)
	fmt.Fprintf(w, "Faults\t%d, of %d kinds\n", r.Faults, len(r.FaultsByKind))
	fmt.Fprintf(w, "Requests\t%d on %d keys, with %d writes acknowledged and %d errors\n",
		r.Requests, r.Keys, r.Acknowledged, r.Errors)
	if !r.Beyond {
		fmt.Fprintf(w, "One node's repair\t%.3f between sites for each byte rebuilt\n", r.CrossSite)
		fmt.Fprintf(w, "Fragments checked\t%d\n", r.Fragments)
		fmt.Fprintf(w, "Longest wait to heal\t%.1f s\n", r.LongestHeal)
	}
	fmt.Fprintf(w, "Breaches\t%d\n", len(r.Breaches))
	for _, breach := range r.Breaches[:min(len(r.Breaches), shown)] {
		fmt.Fprintf(w, "\n%s: %s\n", breach.Check, breach.What)
		for _, line := range breach.Evidence {
			fmt.Fprintln(w, "   ", line)
		}
	}
}
