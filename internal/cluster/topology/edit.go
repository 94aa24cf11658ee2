package topology

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// WithSiteState gives a cluster file in which one site has another state. All else stays as its author wrote it.
func WithSiteState(text, site string, state SiteState) (string, error) {
	var file struct{ Sites []yaml.Node }
	if err := yaml.Unmarshal([]byte(text), &file); err != nil {
		return "", err
	}
	for _, entry := range file.Sites {
		if name := valueOf(&entry, "name"); name != nil && name.Value == site && len(entry.Content) > 2 {
			text = withState(text, &entry, state)
		}
	}
	c, err := parseSigned("the topology", []byte(text))
	if err != nil {
		return "", err
	} else if s := c.Site(site); s == nil || s.State != state {
		return "", fmt.Errorf("cannot edit the entry of site %s; give it `state: %v` in the cluster file, and run `regrow apply`", site, state)
	}
	return text, nil
}

func valueOf(mapping *yaml.Node, key string) *yaml.Node {
	for pair := range slices.Chunk(mapping.Content, 2) {
		if len(pair) == 2 && pair[0].Value == key {
			return pair[1]
		}
	}
	return nil
}

// withState replaces the entry's state, or else puts one before its second key.
func withState(text string, entry *yaml.Node, state SiteState) string {
	if old := valueOf(entry, "state"); old != nil {
		before, after := splitAt(text, old)
		return before + strings.Replace(after, old.Value, state.String(), 1)
	}
	next, separator := entry.Content[2], ", "
	before, after := splitAt(text, next)
	if entry.Style&yaml.FlowStyle == 0 {
		separator = only(strings.Contains(text, "\r\n"), "\r") + "\n" + strings.Repeat(" ", next.Column-1)
	}
	return before + "state: " + state.String() + separator + after
}

func splitAt(text string, n *yaml.Node) (before, after string) {
	line, column := 1, 1
	for at, letter := range text {
		if line == n.Line && column == n.Column {
			return text[:at], text[at:]
		}
		column++
		if letter == '\n' {
			line, column = line+1, 1
		}
	}
	return text, ""
}
