// Package deploy holds what an operator installs beside the binary.
package deploy

import _ "embed"

// ClusterFile is a commented cluster file for four sites, which `regrow init` offers as a start.
//
//go:embed cluster.yaml
var ClusterFile []byte
