package topology

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// Webhook receives buckets' events. Only the cluster file can name one, or any S3 key could have the gateways call any address.
type Webhook struct {
	Name string
	URL  string
}

// String leaves out the URL, which may hold a secret, but changes with it.
func (w Webhook) String() string {
	sum := sha256.Sum256([]byte(w.URL))
	return fmt.Sprintf("%s (URL with the hash %x)", w.Name, sum[:3])
}

// HasWebhook says whether the file names one.
func (c *Cluster) HasWebhook(name string) bool {
	return slices.ContainsFunc(c.Webhooks, func(w Webhook) bool { return w.Name == name })
}

func (c *Cluster) webhookList() string { return strings.Trim(fmt.Sprint(c.Webhooks), "[]") }

func checkWebhookURL(text string) error {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" {
		return errors.New("a webhook's url must begin with http:// or https:// and a host")
	}
	return nil
}

func (p *parser) webhooks(v value) {
	for _, e := range v.list() {
		e = e.only("name", "url")
		w := Webhook{e.need("name", "scenes").name(), e.need("url", "https://ingest.example.org/events").text("")}
		if err := checkWebhookURL(w.URL); err != nil {
			e.errorf("%v", err)
		} else if p.cluster.HasWebhook(w.Name) {
			e.errorf("two webhooks are named %s", w.Name)
		}
		p.cluster.Webhooks = append(p.cluster.Webhooks, w)
	}
}
