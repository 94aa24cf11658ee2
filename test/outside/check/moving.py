"""Scenarios in which stored data moves: into packs, and from one site to another."""

import random
import time

from clients import MAIN, MIB, ok, together
from endurance import AT_ONCE, beside, stream
from lab import ProvesNothing
from scenarios import SERVER, break_process, leaders, lose, mend, restore, scenario
from trial import HEAL, SERVICE, wait


def stripes(t, name):
    return {stripe for v in (t.lab.ask("explain", f"{MAIN}/{name}") or {"volumes": []})["volumes"] for stripe in v["stripes"]}


def siblings(t, kept):
    """Small objects arrive together. Most are then deleted, overwritten or renamed, at about the age at which they are packed."""
    c, gateway = t.clients, t.clients.gateway(random)

    def life():
        name = f"small/{next(t.history.numbers)}"
        first = c.put(gateway, MAIN, name, random.choice([8, 3000, 60_000, 60_000, 65_536, 140_000, 256_000]))
        time.sleep(random.uniform(0, 9))
        fate = random.random()
        if not ok(first) or fate < .15:
            return kept.extend([name] * ok(first))
        if fate < .4:
            c.copy(c.gateway(random), MAIN, name + "-renamed", (MAIN, name), first["etag"])
        c.put(c.gateway(random), MAIN, name, 5000) if fate > .85 else c.delete(c.gateway(random), MAIN, name)
        c.get(c.gateway(random), MAIN, random.choice([name, *kept[-50:]]))

    together(*[life] * 16)


@scenario(*AT_ONCE, "--pack-after", "2s")
def packed(t):
    """Small objects share stripes, and are packed and packed again while their siblings go, under a stream of faults and a restore."""
    t.clients.large, kept = False, []
    names = [t.insist(lambda g: t.clients.put(g, MAIN, f"witness/{n}", 60_000))["key"] for n in range(4)]
    first = [stripes(t, name) for name in names]
    with t.span("apart", site=None), beside(t, *[lambda: siblings(t, kept)] * 6):
        t.sleep(20)
        stream(t, 50, losses=6)
        t.heals()
        lose(t, t.rng.random() < .5, t.rng.choice([t.lab.metadata(), t.lab.catalog()]))
        restore(t, ("restore", "--lost-objects"))
        t.sleep(10)
    t.clients.stop()
    t.sleep(20)  # so that what is wrongly taken for garbage is gone
    if first == [stripes(t, name) for name in names]:
        t.history.event("doubt", text="no object was seen to be packed")


def lineage(t):
    """An object is renamed again and again. Each copy races the delete of its source, and a second copy."""
    c, name = t.clients, f"lineage/{next(t.history.numbers)}"
    first = c.assemble(random, name, [5 * MIB, 99]) if random.random() < .1 else c.put(c.gateway(random), MAIN, name, random.choice([3000, 300_000, 300_000, MIB, 9 * MIB]))
    for _ in range(6 * ok(first)):
        def copy(source=name, etag=first["etag"]):
            return c.copy(c.gateway(random), MAIN, f"lineage/{next(t.history.numbers)}", (MAIN, source), etag, **c.temper(random))

        copies = together(copy, copy, lambda: (time.sleep(random.uniform(0, .6)), c.delete(c.gateway(random), MAIN, name)))[:2]
        if not any(map(ok, copies)):
            return
        first, other = sorted(copies, key=ok, reverse=True)
        name = first["key"]
        c.delete(c.gateway(random), MAIN, other["key"])
        time.sleep(random.choice([0, 0, 1, 4]))
        c.get(c.gateway(random), MAIN, name)
    time.sleep(.5)


@scenario(*AT_ONCE, "--pack-after", "3s")
def renamed(t):
    """Copies race the deletes of their sources while garbage is freed at once, under a stream of faults and a restore."""
    t.clients.large = False
    with t.span("apart", site=None), beside(t, *[lambda: lineage(t)] * 12):
        t.sleep(15)
        stream(t, 40, losses=4)
        t.heals()
        lose(t, True, t.lab.catalog())
        restore(t, ("restore", "--lost-objects"))
    t.clients.stop()
    t.sleep(20)


@scenario()
def moved(t):
    """A fifth site joins and another is drained, while healers, gateways and nodes die and the map is lost. Then the old site's disks are erased."""
    lab, rng = t.lab, t.rng
    t.stock()
    t.clients.large, old = False, rng.choice(lab.sites)

    def upset():
        for site in ("e", old, rng.choice(lab.sites)):
            mends = [break_process(t, leaders(t).get(site) or lab.names("healer", site)[0], SERVER),
                     break_process(t, rng.choice(lab.names("gateway", site)), SERVER),
                     break_process(t, rng.choice(lab.names("node", site)), ["kill", "destroy", "pause", "old-disk"])]
            t.sleep(1, 4)
            mend(t, mends)

    with t.span("apart", site=None):
        lab.do("add-site", "e")
        lab.look()
        t.clients.gateways = lab.gateways
        upset()
        if not wait(SERVICE, lambda: lab.operate("drain", old, "--no-wait").returncode == 0, 3):
            raise ProvesNothing(f"the drain was refused: {lab.run('drain', old, '--dry-run').stderr[-500:]}")
        if rng.random() < .5:
            t.sleep(0, 3)
            lab.do("destroy", *lab.metadata())
            t.start_all()
            t.sleep(5)
            restore(t, ["restore"])
        upset()
        t.heals()
        if not wait(HEAL, lambda: any(s["name"] == old and s.get("nodes") and not any(n["slots"] for n in s["nodes"]) for s in t.status()["sites"]), 3):
            t.stuck("drain", f"site {old} is not drained after {HEAL} s:\n{lab.run('status').stdout[:2000]}")
        lab.do("destroy", *lab.names("node", old))
        lab.do("start", *lab.names("node", old))
        lab.sites.remove(old)  # so that the run ends without another site
        t.serves(lab.sites, "after a site was drained")
        lose(t, True, lab.metadata())


@scenario(*AT_ONCE, "--pack-after", "2s")
def repacked(t):
    """As moved, while small objects are packed and packed again, and their old stripes are freed at once."""
    with beside(t, *[lambda: siblings(t, [])] * 3):
        moved(t)
