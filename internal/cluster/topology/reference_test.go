package topology

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/deploy"
	"github.com/regrow-archive/regrow/test/reference"
)

// A described setting gets its default from the parser, and its effect from the tables in settings.go.
type described struct {
	key, meaning string
	usual        string // the default in words, where it is no one value
	as           string // its name in those tables, if that is not the key
}

const required = "required"

var describedSettings = []struct {
	title, introduction string
	settings            []described
}{
	{"The cluster", "The file begins with `version: 1`, which is the version of its format. " +
		"`backups` (with `every`, `keep` and `dir`) is left from release 0.1, and has no effect. " +
		"`steps` (with `page`, `batch` and `slice`) shrinks repair's units of work, and is only for tests.", []described{
		{key: "name", usual: required, meaning: "The cluster's name, which is written on every disk."},
		{key: "region", meaning: "The region that S3 clients sign their requests for."},
		{key: "domains", usual: "none", meaning: "Further names by which clients reach the gateways, such as a load balancer's. `BUCKET.NAME` is then a virtual host."},
		{key: "webhooks", usual: "none", meaning: "Where buckets may send their [events](events.md). Each entry has a `name` and a `url`."},
	}},
	{"How data is stored", "A change of the [code](codes.md) applies to new writes.", []described{
		{key: "profile", meaning: "The erasure code: `local`, `hybrid`, `mbr`, `msr` or `rs`."},
		{key: "fragments_per_site", meaning: "A stripe's fragments in each site, before local parities: 4, 8, 10 or 20 with `local`. " +
			"The others take 3, 4, 5, 8, 10, 15 or 16, and `rs` also 20."},
		{key: "local_parities", meaning: "The parities that `local` adds in each site, from 2 to 4. A site repairs that many losses without the links."},
		{key: "fragments_per_word", usual: "all", meaning: "How many of each site's fragments are coded together across sites: all, [5 or 2](codes.md#shorter-words-across-sites)."},
		{key: "placement", meaning: "`spread` puts a stripe in as many racks as it can, and `pairs` puts two fragments in each rack. `auto` uses pairs wherever there are spare parities and enough racks."},
		{key: "spares", meaning: "The [spare parities](spares.md) that each site adds in room that is otherwise empty: 0, 1 or 2. Only `local` has them."},
		{key: "copies_up_to", meaning: "Objects up to this size are whole copies until they are [packed](reclaim.md#packing). " +
			"It is 1MiB at most, and 0 codes every object. Without packing, the default is 128KiB."},
		{key: "pack_up_to", meaning: "Objects up to this size may share a stripe. The default is the most, and 0 turns packing off."},
	}},
	{"Repair", "", []described{
		{key: "repair_share", meaning: "The share of each link's rate that repair may use, until `regrow repair limit --links` says otherwise."},
		{key: "hour_worth", meaning: "The dollars that repair may spend on the links to end an hour sooner, by reading round a slow disk. " +
			"Those bytes are [outside promise 5](promises.md#when-repair-sends-more)."},
		{key: "scrub_rate", usual: "the largest disk in 12 days", meaning: "What each node reads a second to find damaged bytes."},
	}},
	{"Memory and disk space", "", []described{
		{key: "node_memory", meaning: "The most memory that a node uses, with its index. It is 512MB or more."},
		{key: "gateway_memory", meaning: "The most memory that a gateway uses beside its cache. It is 2GiB or more."},
		{key: "cache", usual: "none", meaning: "Each gateway's [cache](cache.md) in memory. The file that `regrow init` writes sets one."},
		{key: "disk_cache", usual: "none", meaning: "Each gateway's cache on an SSD."},
		{key: "disk_cache_dir", usual: "the gateway's folder", meaning: "Where that SSD is mounted."},
		{key: "access_log", meaning: "The disk space for each gateway's [logs](logs.md) of requests and commands. It is 100MB or more."},
	}},
	{"Times", "These go under `timing`.", []described{
		{key: "dead_after", meaning: "How long a node is absent before its fragments are rebuilt elsewhere."},
		{key: "reclaim_after", meaning: "How long deleted or replaced data stays, so that reads under way can finish."},
		{key: "pack_after", meaning: "The age at which small objects are packed."},
		{key: "abandon_after", meaning: "The age at which an unfinished write counts as abandoned."},
		{key: "grace_period", meaning: "How long data that nothing refers to is [quarantined](reclaim.md#the-grace-period) before it is erased."},
		{key: "audit_every", meaning: "How often the disks are searched for such data."},
		{key: "lifecycle_day", meaning: "How long a day of a [lifecycle rule](lifecycle.md) lasts. Shorten it only in a test, since objects then expire early."},
	}},
	{"Links", "These go under `links`. Its list `except` sets other values for single directions: " +
		"each entry names the sites `from` and `to`, and has its own rate or price.", []described{
		{key: "rate", usual: "no cap", meaning: "What a link carries in each direction."},
		{key: "price_per_gb", meaning: "Dollars for a GB between sites. Reads and repair prefer the cheaper links."},
		{key: "inside_price_per_gb", as: "price_per_gb", usual: "free", meaning: "Dollars for a GB inside a site."},
	}},
	{"Sites", "`sites` lists from three to eight, in an order that [never changes](sites.md). Each has a `name`, and lists of `gateways`, " +
		"`healers` and `racks`. A rack has a `name` and a list of `nodes`. Processes can be added and removed, and nodes moved between racks, with no restart.", []described{
		{key: "state", meaning: "`active`, `draining` or `retired`. `regrow drain SITE` sets it."},
		{key: "proxy", usual: "none", meaning: "The HTTP CONNECT proxy through which the site reaches the others. New connections use it at once, except those to etcd."},
	}},
	{"Processes", "Each process has a `name`, which is never used again. It keeps its role and its site for good.", []described{
		{key: "addr", usual: required, meaning: "Where it listens. The others dial a new address at once, so restart it straight away. An etcd member's cannot change."},
		{key: "metrics", usual: "none", meaning: "Where it serves its [metrics](metrics.md)."},
		{key: "s3", usual: required, meaning: "Where a gateway serves S3."},
		{key: "capacity", usual: required, meaning: "The bytes that a node may use."},
		{key: "disk_rate", usual: "no cap", meaning: "What a node may read and write a second."},
		{key: "site", usual: required, meaning: "The site of a ledger or an etcd member."},
		{key: "catalog", usual: required, meaning: "Where a ledger serves the catalog."},
		{key: "peer", usual: required, meaning: "Where an etcd member listens for the rest of its group."},
	}},
	{"Ledgers", "These go under `ledgers`. See [metadata](metadata.md).", []described{
		{key: "members", as: "ledgers", usual: required, meaning: "The processes. List five, with fewer than half in any site."},
		{key: "capacity", as: "ledgers' capacity", usual: required, meaning: "The bytes that each may keep on its SSD. New objects are refused at 90%."},
		{key: "memory", as: "ledgers' memory", meaning: "The most memory that each uses. It is 256MiB or more."},
	}},
	{"etcd", "Under `etcd`, the group `map` holds the cluster map. `catalog` is a list of groups, each with a `name`. " +
		"A new cluster needs one there, which orders the ledgers' log. The groups and their sizes never change.", []described{
		{key: "quota", meaning: "The size to which each member's database may grow."},
		{key: "members", usual: "none", meaning: "A group's processes. List five, with fewer than half in any site."},
		{key: "endpoints", usual: "none", meaning: "In place of a group's members, the URLs of an etcd that you run yourself."},
	}},
	{"Workload", "These go under `workload`. Only `regrow plan` reads them, and it says what it assumes for those that are left out.", []described{
		{key: "stored", meaning: "The bytes that the archive holds."},
		{key: "object_size", meaning: "The size of a usual object."},
		{key: "small_objects", meaning: "How many small objects there are beside those."},
		{key: "small_object_size", meaning: "The size of a usual one of them."},
		{key: "deletes_per_second", meaning: "How many of them are deleted, and replaced by new ones, all year round."},
		{key: "read_size", meaning: "The size of a usual read."},
		{key: "writes_per_second", meaning: "Writes at the peak."},
		{key: "reads_per_second", meaning: "Reads at the peak."},
		{key: "peak_write", meaning: "The rate of writing at the peak."},
		{key: "peak_read", meaning: "The rate of reading at the peak."},
		{key: "written_per_year", meaning: "Bytes written in a year."},
		{key: "read_per_year", meaning: "Bytes read in a year."},
		{key: "node_losses_per_day", meaning: "How often one node dies."},
		{key: "rack_losses_per_year", meaning: "How often a rack is destroyed."},
		{key: "two_rack_losses_per_year", meaning: "How often half of each of two racks is."},
		{key: "random_losses_per_year", meaning: "How often as many nodes as a rack's die together, anywhere in one site."},
		{key: "heal_node_within", meaning: "How soon a node should be rebuilt."},
		{key: "heal_rack_within", meaning: "How soon a rack should be."},
		{key: "disk_access", meaning: "The time of a seek: 8ms for a spinning disk, and about 100us for an SSD."},
		{key: "price_per_tb_month", meaning: "Dollars for a raw terabyte."},
	}},
}

type defaultAndEffect struct{ usual, effect string }

func addDefaults[T any](all map[string]defaultAndEffect, table []setting[T], bare T) {
	for _, s := range table {
		all[s.name] = defaultAndEffect{reference.Code(asTyped(s.of(bare))), effectInWords(s.effect)}
	}
}

var zeroUnits = regexp.MustCompile(`([hm])(0m)?0s$`)

func asTyped(value any) string {
	switch v := value.(type) {
	case size:
		for i, unit := range []size{1 << 30, 1e9, 1 << 20, 1e6} {
			if v%unit == 0 {
				return fmt.Sprintf("%d%s", v/unit, []string{"GiB", "GB", "MiB", "MB"}[i])
			}
		}
	case time.Duration:
		if day := 24 * time.Hour; v > day && v%day == 0 {
			return fmt.Sprintf("%dd", v/day)
		}
		return zeroUnits.ReplaceAllString(v.String(), "$1")
	}
	return fmt.Sprint(value)
}

func effectInWords(e Effect) string {
	switch {
	case e.Fixed:
		return "never"
	case e.Own:
		return "when the process restarts"
	case len(e.Restart) == 0:
		return "at once"
	}
	var roles []string
	for _, role := range e.Restart {
		roles = append(roles, cmp.Or(only(role == Meta, "etcd member"), string(role))+"s")
	}
	return "on a restart of the " + strings.Join(roles, ", ")
}

func TestTheReferenceHasEverySetting(t *testing.T) {
	c := mustParse(t, regexp.MustCompile(`.*\(default\)\n`).ReplaceAllString(string(deploy.ClusterFile), ""))
	known := map[string]defaultAndEffect{}
	addDefaults(known, clusterSettings, c)
	addDefaults(known, siteSettings, c.Sites[0])
	addDefaults(known, linkSettings, c.Links[0][1])
	addDefaults(known, groupSettings, c.Groups[0])
	addDefaults(known, processSettings, c.place(c.Sites[0].Nodes[0]))

	page := ""
	for _, section := range describedSettings {
		columns := []string{"setting", "meaning", "default", "a change takes effect"}
		if section.title == "Workload" {
			columns = columns[:2]
		}
		page += "\n## " + section.title + "\n" + only(section.introduction != "", "\n"+section.introduction+"\n") + reference.Header(columns...)
		for _, s := range section.settings {
			k := known[cmp.Or(s.as, s.key)]
			cells := []string{reference.Code(s.key), s.meaning, cmp.Or(s.usual, k.usual), k.effect}[:len(columns)]
			if slices.Contains(cells, "") {
				t.Errorf("no table in settings.go has %s", s.key)
			}
			page += reference.Row(cells...)
		}
	}
	for _, key := range keysThatTheParserTakes(t) {
		if !strings.Contains(page, "`"+key+"`") && !strings.Contains(page, "`"+key+":") {
			t.Errorf("add %s to describedSettings", key)
		}
	}
	reference.Check(t, "../../../docs/settings.md", page)
}

func keysThatTheParserTakes(t *testing.T) (keys []string) {
	call, word := regexp.MustCompile(`\.only\(([^)]*)\)`), regexp.MustCompile(`\w+`)
	paths, _ := filepath.Glob("*.go")
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, found := range call.FindAllStringSubmatch(string(source), -1) {
			keys = append(keys, word.FindAllString(found[1], -1)...)
		}
	}
	if len(keys) == 0 {
		t.Fatal("the parser no longer lists its keys in calls of only")
	}
	return keys
}
