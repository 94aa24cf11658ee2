"""Scenarios for a blackout, a site that is rebuilt through relays, reads that spare a healing site, and spare parities."""

from clients import MAIN, MIB, together
from lab import ProvesNothing
from scenarios import mend, repaired, scenario
from trial import HEAL, SERVICE, Trial, wait

OFFLOAD_SHARE = .015


def fill(t, each, size):
    together(*(lambda g=g: [t.clients.put(g, MAIN, f"data/{g.name}/{n}", size) for n in range(each)] for g in t.lab.gateways))
    t.heals()


def totals(t):
    return wait(SERVICE, lambda: repaired(t))


def await_dead(t, names):
    def dead():
        return set(names) <= {n["name"] for s in t.status()["sites"] for n in s.get("nodes") or [] if n["state"] == "dead"}

    if not wait(SERVICE, dead):
        raise ProvesNothing(f"{names} were not called dead")


@scenario("--dead-after", "30s", clients=False, eager=False)
def blackout(t):
    """A site loses power for longer than `dead_after`, and its racks return one by one. Repair must send nothing between sites."""
    lab = t.lab
    fill(t, 12, 3 * MIB)
    site, before = t.rng.choice(lab.sites), totals(t)["cross_site_bytes"]
    nodes = lab.names("node", site)
    with t.span("apart", site=site):
        lab.do("kill", *lab.names(site=site))
        lab.do("start", *(name for name in lab.names(site=site) if name not in nodes))
        await_dead(t, nodes)
        for rack in t.rng.sample(range(1, 9), 8):
            lab.do("start", *lab.names("node", rack=f"{site}-rack{rack}"))
            t.sleep(6)
        t.heals()
    sent = totals(t)["cross_site_bytes"] - before
    if sent > 0:
        t.breach("needless", f"with every disk intact, repair sent {sent} bytes between sites")


@scenario(eager=False, profiles=["local"])
def relayed(t):
    """An erased site is rebuilt on narrow links, so that the survivors relay. Meanwhile their gateways, helpers and links fail."""
    lab, rng = t.lab, t.rng
    fill(t, 12, 4 * MIB)
    site, a, b, c = rng.sample(lab.sites, 4)
    t.must("repair", "limit", "1MB", "--links")
    with t.span("apart", site=None):
        lab.do("destroy", *lab.names("node", site))
        lab.do("start", *lab.names("node", site))
        if not wait(SERVICE, lambda: any(link["to"] != site and link["repair_bytes"] > MIB for link in t.status().get("links") or [])):
            raise ProvesNothing("no survivor relayed")
        faults = [(("kill", rng.choice(lab.names("gateway", a))), None), (("cut", b, "--to", c), ("join", b, "--to", c)),
                  (("pause", *(gateway := rng.sample(lab.names("gateway", b), 1))), ("resume", *gateway)),
                  (("kill", *rng.sample(lab.names("node", c), 2)), None), (("kill", *rng.sample(lab.names("node", site), 4)), None)]
        for fault, undo in rng.sample(faults, len(faults)):
            lab.do(*fault)
            t.sleep(3, 4)
            mend(t, [lambda: undo and lab.do(*undo)])
            t.sleep(2, 4)
        if t.status()["healthy"]:
            raise ProvesNothing("the site was rebuilt before the faults had ended")
        t.must("repair", "limit", "0", "--links")
        t.heals()


@scenario("--spares", "2", clients=False, eager=False, profiles=["local"])
def badweek(t: Trial) -> None:
    """A site, a rack of another and one more of its nodes are erased. Every object had its spares, and so must return."""
    lab, rng = t.lab, t.rng
    t.stock()
    fill(t, 12, 3 * MIB)

    def spares_are_made() -> None:
        if not wait(HEAL, lambda: t.status().get("spares", {}).get("ready_share") == 1):
            raise ProvesNothing("the spares were not made")

    def rack_and_node(site: str) -> list[str]:
        rack = lab.names("node", rack=f"{site}-rack{rng.randint(1, 8)}")
        return [*rack, rng.choice([name for name in lab.names("node", site) if name not in rack])]

    def erase(names: list[str]) -> None:
        lab.do("destroy", *names)
        await_dead(t, [name for name in names if name in lab.names("node", damaged)])

    burnt, damaged = rng.sample(lab.sites, 2)
    spares_are_made()
    before = totals(t)
    erase(rack_and_node(damaged))
    if not wait(HEAL, lambda: t.status()["healthy"]):
        t.stuck("heals", "a rack and a node were not rebuilt")
    sent, rebuilt = (totals(t)[key] - before[key] for key in ("cross_site_bytes", "rebuilt_bytes"))
    if sent > .02 * rebuilt:
        t.breach("traffic", f"with all spares made, a rack and a node sent {sent} bytes between sites, for {rebuilt} rebuilt")
    t.heals()

    t.sleep(20)  # for spares to leave the nodes that repair has given a fragment of the same volume
    spares_are_made()
    with t.span("apart", site=None):
        erase(lab.names(site=burnt) + rack_and_node(damaged))
        if rng.random() < .5:
            t.start_all()
        t.sweep([site for site in lab.sites if site != burnt], "after a site, a rack and a node were erased")
        t.heals()


@scenario("--disk", "hdd", "--gateways-per-site", "1", clients=False, eager=False, profiles=["local"])
def spared(t):
    """A rack of spinning disks is rebuilt slowly while ranges are read, so that other sites decode some. What that adds must keep to its share."""
    lab = t.lab
    t.stock()
    fill(t, 24, 16 * MIB)
    site = t.rng.choice(lab.sites)
    t.must("repair", "limit", "1MB")
    with t.span("apart", site=None):
        lab.do("destroy", *lab.names("node", rack=f"{site}-rack1"))

        def healed():
            t.ranges(lab.sites, "while a rack is rebuilt", copies=False)
            return t.status()["healthy"]

        wait(HEAL, healed)
        t.must("repair", "limit", "0")
        t.heals()
    done = totals(t)
    text = f"{done['offloaded_reads']} offloaded reads added {done['offloaded_cross_site_bytes']} bytes, for {done['rebuilt_bytes']} rebuilt"
    if not done["offloaded_reads"]:
        t.history.event("doubt", text=text)
    over = done["offloaded_cross_site_bytes"] > OFFLOAD_SHARE * done["rebuilt_bytes"]
    t.breach("traffic", text) if over else t.history.event("figure", text=text)
