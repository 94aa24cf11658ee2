package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/regrow-archive/regrow/deploy"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

type initCmd struct {
	Cluster string `help:"The cluster file." placeholder:"FILE" type:"path" default:"cluster.yaml" env:"REGROW_CLUSTER"`
	outputFlags
}

func (*initCmd) Help() string {
	return "If the cluster file does not exist, init writes a commented one to start from. Otherwise it checks the " +
		"file, and makes whatever is missing in the pki folder beside it, with version 1 of the topology. It never replaces a key that works.\n\n" +
		example("regrow init --cluster tidewater/cluster.yaml    # writes the file; edit it",
			"regrow init --cluster tidewater/cluster.yaml    # makes tidewater/pki")
}

func (c *initCmd) Run() error {
	text, err := os.ReadFile(c.Cluster)
	if errors.Is(err, fs.ErrNotExist) {
		return c.writeStarter()
	} else if err != nil {
		return err
	}
	keys := pki.Beside(c.Cluster)
	applied, unsigned := edition.Read(keys)
	if unsigned != nil && !errors.Is(unsigned, fs.ErrNotExist) && !errors.Is(unsigned, pki.ErrUnsigned) {
		return unsigned
	}
	if unsigned == nil && applied.Edition.File() != string(text) {
		return fmt.Errorf("%s differs from version %d of the topology; change a cluster with `regrow apply %[1]s`. "+
			"To begin again before it has held any data, remove all of %[3]s and run this again", c.Cluster, applied.Edition.Version, keys)
	}
	cluster := applied // as it was signed, even if its spelling would be refused now
	if unsigned != nil {
		warnOfDoubts(c.Cluster, text)
		if cluster, err = topology.Parse(c.Cluster, text); err != nil {
			return err
		}
	}
	if pki.ForgotEdition(keys) {
		return fmt.Errorf("%s is missing, and only it says whether the cluster's last upgrade was finished; copy that one file from any "+
			"machine of the cluster, and run this again. If no cluster has ever used %s, remove all of it instead", pki.EditionFile(keys), keys)
	}
	issued, err := pki.Init(keys, cluster, true)
	if err != nil {
		return err
	}
	if unsigned != nil {
		first, err := edition.Sign(keys, edition.First(keys, string(text)))
		if err == nil {
			err = edition.Save(keys, first)
		}
		if err != nil {
			return err
		}
	}
	keyFile, trustFile := pki.RootKeyFile(keys), pki.S3Authority(keys)
	warnings := append([]string{}, placement.Warnings(cluster)...)
	result := map[string]any{
		"cluster_file": c.Cluster, "issued": issued, "root_key_file": keyFile, "s3_authority": trustFile, "warnings": warnings,
		"keyring_file": pki.KeyRingFile(keys),
	}
	return c.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Cluster %s has %d sites and %d processes. Issued %d certificates.\n\n",
			cluster.Name, len(cluster.Sites), len(cluster.Processes()), len(issued))
		fmt.Fprintf(w, "The first S3 key:\t%s\nS3 clients must trust:\t%s\n\n", keyFile, trustFile)
		fmt.Fprintln(w, "Keep pki/authority here. Give each machine pki/trust, which has the topology, and the pki/identity/NAME")
		fmt.Fprintln(w, "of its own processes, and give gateways pki/root-key.json and pki/keyring too. docs/install.md has the steps.")
		fmt.Fprintln(w, "Keep a copy of pki/keyring outside the cluster: the stored data cannot be read without it.")
		fmt.Fprintln(w, "Give ledgers pki/archive-key, and keep a copy: the catalog cannot be restored without it.")
		printList(w, "Warnings", warnings)
	})
}

func (c *initCmd) writeStarter() error {
	if err := os.MkdirAll(filepath.Dir(c.Cluster), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(c.Cluster, deploy.ClusterFile, 0o644); err != nil {
		return err
	}
	return c.print(map[string]any{"cluster_file": c.Cluster, "starter": true}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s. Describe your sites in it, then run this command again.\n", c.Cluster)
	})
}
