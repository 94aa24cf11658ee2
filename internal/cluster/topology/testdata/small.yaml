version: 1
name: small
profile: mbr
links:
  rate: 1Gbit
  except:
    - {from: a, to: c, price_per_gb: 0.09}
sites:
  - name: a
    gateways: [{name: "a-gw{1..2}", addr: "10.1.0.{1..2}:7401", s3: "0.0.0.0:9000"}]
    healers: [{name: a-healer, addr: "10.1.0.1:7402"}]
    racks:
      - name: r1
        nodes: [{name: "a-n{08..19}", addr: "host{1..12}.a:{7001..7012}", capacity: &disk 15TB}]
  - name: b
    proxy: 10.2.0.9:3128
    gateways: [{name: b-gw, addr: "10.2.0.1:7401", s3: "10.2.0.1:9000"}]
    healers: [{name: b-healer, addr: "10.2.0.1:7402"}]
    racks:
      - name: r1
        nodes: [{name: "b-n{1..12}", addr: "10.2.1.{1..12}:7400", capacity: *disk, disk_rate: 200MB}]
  - name: c
    gateways: [{name: c-gw, addr: "10.3.0.1:7401", s3: "10.3.0.1:9000"}]
    healers: [{name: c-healer, addr: "[fd00::3]:7402"}]
    racks:
      - name: r1
        nodes: [{name: "c-n{1..12}", addr: "10.3.1.{1..12}:7400", capacity: 2GiB}]
etcd:
  map:
    endpoints: ["https://etcd.example.org:2379"]
  catalog:
    - name: "cat{1..2}"
      members:
        - {name: "cat{1..2}-a", site: a, addr: "10.1.2.{1..2}:2379", peer: "10.1.2.{1..2}:2380"}
        - {name: "cat{1..2}-b", site: b, addr: "10.2.2.{1..2}:2379", peer: "10.2.2.{1..2}:2380"}
        - {name: "cat{1..2}-c", site: c, addr: "10.3.2.{1..2}:2379", peer: "10.3.2.{1..2}:2380"}
ledgers:
  capacity: 4TB
  members:
    - {name: a-ledger, site: a, addr: "10.1.9.1:1", catalog: "10.1.9.1:2"}
    - {name: b-ledger, site: b, addr: "10.2.9.1:1", catalog: "10.2.9.1:2"}
    - {name: c-ledger, site: c, addr: "10.3.9.1:1", catalog: "10.3.9.1:2"}
