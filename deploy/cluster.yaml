# A regrow cluster: four sites of 300 nodes. After `regrow init`, a change to this file takes effect
# only by `regrow apply`. Settings that say "default" may be left out.
#
# A range such as {001..040} stands for many. The ranges of one entry advance together, so
# name: "n{1..3}" with addr: "10.0.0.{11..13}:7400" is three nodes.

version: 1
name: tidewater          # written on every disk; it cannot change later
region: us-east-1        # what S3 clients sign with (default)

# The names by which S3 clients reach the gateways, as through a load balancer. BUCKET.NAME is then a virtual
# host. Gateways also answer to IP addresses and to their own hosts, and refuse any other name.
# domains: [s3.tidewater.example.org]

profile: local           # the code for new writes; `regrow plan` compares them (default)
fragments_per_site: 10   # of each stripe (default)
local_parities: 2        # that profile local adds to those, and so the losses that a site repairs by itself (default)
# fragments_per_word: 5  # with 5 or 2, a range of a lost site reads 15 or 6 disks, not 30, but any 8 or 6 may be lost, not 10 (default: all)
# spares: 2              # more parities in each site, kept in empty room until that is needed: 0, 1 or 2 (default: 2 with profile local)
placement: auto          # "spread" a stripe over a site's racks, or keep it in "pairs" on six; auto is pairs if there are spares (default)
copies_up_to: 1MB        # objects up to this size are 12 or more whole copies until they are packed; 0 codes them all (default)
pack_up_to: 8MiB         # objects up to this size share stripes; 0 gives each its own (default)

repair_share: 0.5        # of each link's rate, until `regrow repair limit --links` says otherwise (default)
hour_worth: 0            # the dollars that repair may spend on links to end an hour sooner, round a slow disk (default)
# scrub_rate: 20MB       # what each node reads a second to find rot (default: the largest disk in 12 days)
cache: 32GiB             # of memory: each gateway's part of its site's cache of other sites' data (default: 0, none)
# disk_cache: 4TB        # of SSD: the same, under that in memory; it survives restarts (default: 0, none)
# disk_cache_dir: /mnt/cache   # where that SSD is mounted (default: the gateway's own folder)
node_memory: 3GB         # the most that a node uses, with its index; 512MB or more (default)
gateway_memory: 16GiB    # the most that a gateway uses beside its cache, and only under load; 2GiB or more (default)
access_log: 8GiB         # of each gateway's disk, for its logs of requests and commands; 100MB or more (default)

timing:
  dead_after: 15m        # silence after which a node's fragments are rebuilt elsewhere (default)
  reclaim_after: 15m     # how long a deleted or replaced object stays, for reads under way (default)
  pack_after: 1h         # age at which small objects are packed into large coded stripes (default)
  abandon_after: 6h      # age at which an unfinished write counts as abandoned (default)
  grace_period: 7d       # how long data that nothing refers to is kept before it is erased (default)
  audit_every: 24h       # how often stored fragments are compared with the catalog (default)

links:
  rate: 40Gbit           # each way between each pair of sites (default: no cap)
  price_per_gb: 0.02     # dollars; repair and reads prefer the cheaper links (default)
  inside_price_per_gb: 0 # for traffic inside a site (default)
  # except:              # each entry is one direction
  #   - {from: harbor, to: delta, rate: 10Gbit, price_per_gb: 0.05}

# Only `regrow plan` reads this. It states what it assumes for whatever is left out.
workload:
  stored: 9.6PB
  object_size: 60MB
  small_objects: 140000000   # beside those
  read_size: 1MB
  writes_per_second: 2000
  reads_per_second: 9000
  peak_write: 5GB        # a second
  peak_read: 10GB
  node_losses_per_day: 3
  heal_node_within: 4h
  heal_rack_within: 24h
  # small_object_size: 16KiB
  # deletes_per_second: 0  # of small objects, all year round; as many are written
  # rack_losses_per_year: 1
  # two_rack_losses_per_year: 0   # half of each of two racks at once
  # random_losses_per_year: 0     # as many nodes as a rack's, anywhere in one site
  # written_per_year: 9.6PB
  # read_per_year: 9.6PB
  # disk_access: 8ms       # what a seek costs; about 100us for solid-state disks
  # price_per_tb_month: 4  # dollars for a raw terabyte

# List from 3 to 8 sites. A new one goes last, and a retired one keeps its entry. Racks and processes may come and go.
# A process listens on its addr, and the others dial it there. Any process may also have
# a metrics address, where Prometheus can scrape it.
sites:
  - name: harbor
    # state: draining        # and then retired; `regrow drain harbor` sets these
    # proxy: 10.1.0.1:3128   # if this site reaches the others through an HTTP CONNECT proxy

    # Gateways serve S3 and carry all data between sites. With two, losing one cuts nothing off.
    gateways:
      - name: "harbor-gateway{1..4}"
        addr: "10.1.0.{11..14}:7401"
        s3: "10.1.0.{11..14}:9000"
        metrics: "10.1.0.{11..14}:7411"

    # One healer is elected to watch the site and hand out repairs. The other stands by.
    healers:
      - {name: "harbor-healer{1..2}", addr: "10.1.0.{21..22}:7402", metrics: "10.1.0.{21..22}:7412"}

    # A rack is a power domain: what fails together. A node is one process with one disk.
    # Nodes may also have a disk_rate, such as 200MB, to cap what they read and write a second.
    racks:
      - name: rack1
        nodes: [{name: "harbor-node{001..040}", addr: "10.1.1.{1..40}:7400", capacity: 15TB}]
      - name: rack2
        nodes: [{name: "harbor-node{041..080}", addr: "10.1.2.{1..40}:7400", capacity: 15TB}]
      - name: rack3
        nodes: [{name: "harbor-node{081..120}", addr: "10.1.3.{1..40}:7400", capacity: 15TB}]
      - name: rack4
        nodes: [{name: "harbor-node{121..160}", addr: "10.1.4.{1..40}:7400", capacity: 15TB}]
      - name: rack5
        nodes: [{name: "harbor-node{161..200}", addr: "10.1.5.{1..40}:7400", capacity: 15TB}]
      - name: rack6
        nodes: [{name: "harbor-node{201..240}", addr: "10.1.6.{1..40}:7400", capacity: 15TB}]
      - name: rack7
        nodes: [{name: "harbor-node{241..280}", addr: "10.1.7.{1..40}:7400", capacity: 15TB}]
      - name: rack8
        nodes: [{name: "harbor-node{281..300}", addr: "10.1.8.{1..20}:7400", capacity: 15TB}]

  - name: mesa
    gateways:
      - name: "mesa-gateway{1..4}"
        addr: "10.2.0.{11..14}:7401"
        s3: "10.2.0.{11..14}:9000"
        metrics: "10.2.0.{11..14}:7411"
    healers:
      - {name: "mesa-healer{1..2}", addr: "10.2.0.{21..22}:7402", metrics: "10.2.0.{21..22}:7412"}
    racks:
      - name: rack1
        nodes: [{name: "mesa-node{001..040}", addr: "10.2.1.{1..40}:7400", capacity: 15TB}]
      - name: rack2
        nodes: [{name: "mesa-node{041..080}", addr: "10.2.2.{1..40}:7400", capacity: 15TB}]
      - name: rack3
        nodes: [{name: "mesa-node{081..120}", addr: "10.2.3.{1..40}:7400", capacity: 15TB}]
      - name: rack4
        nodes: [{name: "mesa-node{121..160}", addr: "10.2.4.{1..40}:7400", capacity: 15TB}]
      - name: rack5
        nodes: [{name: "mesa-node{161..200}", addr: "10.2.5.{1..40}:7400", capacity: 15TB}]
      - name: rack6
        nodes: [{name: "mesa-node{201..240}", addr: "10.2.6.{1..40}:7400", capacity: 15TB}]
      - name: rack7
        nodes: [{name: "mesa-node{241..280}", addr: "10.2.7.{1..40}:7400", capacity: 15TB}]
      - name: rack8
        nodes: [{name: "mesa-node{281..300}", addr: "10.2.8.{1..20}:7400", capacity: 15TB}]

  - name: summit
    gateways:
      - name: "summit-gateway{1..4}"
        addr: "10.3.0.{11..14}:7401"
        s3: "10.3.0.{11..14}:9000"
        metrics: "10.3.0.{11..14}:7411"
    healers:
      - {name: "summit-healer{1..2}", addr: "10.3.0.{21..22}:7402", metrics: "10.3.0.{21..22}:7412"}
    racks:
      - name: rack1
        nodes: [{name: "summit-node{001..040}", addr: "10.3.1.{1..40}:7400", capacity: 15TB}]
      - name: rack2
        nodes: [{name: "summit-node{041..080}", addr: "10.3.2.{1..40}:7400", capacity: 15TB}]
      - name: rack3
        nodes: [{name: "summit-node{081..120}", addr: "10.3.3.{1..40}:7400", capacity: 15TB}]
      - name: rack4
        nodes: [{name: "summit-node{121..160}", addr: "10.3.4.{1..40}:7400", capacity: 15TB}]
      - name: rack5
        nodes: [{name: "summit-node{161..200}", addr: "10.3.5.{1..40}:7400", capacity: 15TB}]
      - name: rack6
        nodes: [{name: "summit-node{201..240}", addr: "10.3.6.{1..40}:7400", capacity: 15TB}]
      - name: rack7
        nodes: [{name: "summit-node{241..280}", addr: "10.3.7.{1..40}:7400", capacity: 15TB}]
      - name: rack8
        nodes: [{name: "summit-node{281..300}", addr: "10.3.8.{1..20}:7400", capacity: 15TB}]

  - name: delta
    gateways:
      - name: "delta-gateway{1..4}"
        addr: "10.4.0.{11..14}:7401"
        s3: "10.4.0.{11..14}:9000"
        metrics: "10.4.0.{11..14}:7411"
    healers:
      - {name: "delta-healer{1..2}", addr: "10.4.0.{21..22}:7402", metrics: "10.4.0.{21..22}:7412"}
    racks:
      - name: rack1
        nodes: [{name: "delta-node{001..040}", addr: "10.4.1.{1..40}:7400", capacity: 15TB}]
      - name: rack2
        nodes: [{name: "delta-node{041..080}", addr: "10.4.2.{1..40}:7400", capacity: 15TB}]
      - name: rack3
        nodes: [{name: "delta-node{081..120}", addr: "10.4.3.{1..40}:7400", capacity: 15TB}]
      - name: rack4
        nodes: [{name: "delta-node{121..160}", addr: "10.4.4.{1..40}:7400", capacity: 15TB}]
      - name: rack5
        nodes: [{name: "delta-node{161..200}", addr: "10.4.5.{1..40}:7400", capacity: 15TB}]
      - name: rack6
        nodes: [{name: "delta-node{201..240}", addr: "10.4.6.{1..40}:7400", capacity: 15TB}]
      - name: rack7
        nodes: [{name: "delta-node{241..280}", addr: "10.4.7.{1..40}:7400", capacity: 15TB}]
      - name: rack8
        nodes: [{name: "delta-node{281..300}", addr: "10.4.8.{1..20}:7400", capacity: 15TB}]

# etcd keeps the cluster map, and puts the catalog's changes in order.
# A group of five members, with fewer than half in any site, survives the loss of
# a site or of any two members. To use your own etcd, give a group endpoints and no members:
#   endpoints: ["https://etcd1.example.org:2379", "https://etcd2.example.org:2379"]
etcd:
  quota: 8GiB            # of each member's database, from its next start (default)

  # Which nodes hold which volumes.
  map:
    members:
      - {name: map-1, site: harbor, addr: "10.1.0.31:2379", peer: "10.1.0.31:2380"}
      - {name: map-2, site: mesa, addr: "10.2.0.31:2379", peer: "10.2.0.31:2380"}
      - {name: map-3, site: summit, addr: "10.3.0.31:2379", peer: "10.3.0.31:2380"}
      - {name: map-4, site: delta, addr: "10.4.0.31:2379", peer: "10.4.0.31:2380"}
      - {name: map-5, site: harbor, addr: "10.1.0.32:2379", peer: "10.1.0.32:2380"}

  # Orders the ledgers' log. A new cluster needs one group here, and the list cannot change later.
  catalog:
    - name: log
      members:
        - {name: log-1, site: harbor, addr: "10.1.0.33:2379", peer: "10.1.0.33:2380"}
        - {name: log-2, site: mesa, addr: "10.2.0.33:2379", peer: "10.2.0.33:2380"}
        - {name: log-3, site: summit, addr: "10.3.0.33:2379", peer: "10.3.0.33:2380"}
        - {name: log-4, site: delta, addr: "10.4.0.33:2379", peer: "10.4.0.33:2380"}
        - {name: log-5, site: mesa, addr: "10.2.0.34:2379", peer: "10.2.0.34:2380"}

# The catalog, which says what stripes make up each object. Each ledger keeps all of it on an SSD.
# List five, with fewer than half in any site. See docs/metadata.md.
ledgers:
  capacity: 4TB        # of each one's SSD; new objects are refused at 90%
  memory: 32GiB        # what each may use, from its next start (default)
  members:
    - {name: "harbor-ledger{1..2}", site: harbor, addr: "10.1.0.{41..42}:7400", catalog: "10.1.0.{41..42}:7401"}
    - {name: mesa-ledger1, site: mesa, addr: "10.2.0.41:7400", catalog: "10.2.0.41:7401"}
    - {name: summit-ledger1, site: summit, addr: "10.3.0.41:7400", catalog: "10.3.0.41:7401"}
    - {name: delta-ledger1, site: delta, addr: "10.4.0.41:7400", catalog: "10.4.0.41:7401"}
