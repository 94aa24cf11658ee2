"""Scenarios for the gateways' disk cache and for the bill."""

import contextlib
import glob
import os
import shutil

from clients import MAIN, MIB
from lab import ProvesNothing
from scenarios import restart, scenario


def cache_files(t, gateway):
    return sorted(glob.glob(t.lab.path(gateway) + "/cache/*"))


def spoil(t, gateway, how):
    """Does something to the files of a running gateway's cache."""
    rng = t.rng
    for path in cache_files(t, gateway):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            size, handle = os.path.getsize(path) or 1, file.fileno()
            if how == "rot":
                for _ in range(300):
                    os.pwrite(handle, rng.randbytes(1), rng.randrange(size))
            elif how == "shift":  # by whole slots, so that sound blocks lie under the names of others
                os.pwrite(handle, os.pread(handle, 8 * MIB, 8192), 8192 + rng.randint(1, 20) * (65536 + 128))
            elif how == "cut short":
                file.truncate(rng.randrange(size))
            elif how == "another's":
                other = rng.choice([g for g in t.lab.names("gateway") if g != gateway])
                shutil.copyfile(os.path.join(t.lab.path(other), "cache", os.path.basename(path)), path)
            else:
                os.remove(path)
    t.history.event("fault", words=["cache", how, gateway])


def disk_hits(t):
    return sum(g["disk_hit_bytes"] for g in t.lab.ask("cache", "status")["gateways"])


@scenario("--disk-cache", "100MB", "--cache", "0", clients=False)
def cached(t):
    """The gateways' disk caches rot, shift, shrink, change places and vanish under reads, and outlast a kill."""
    lab, gateways = t.lab, t.lab.names("gateway")
    t.stock()
    t.clients.large = False
    t.clients.start()
    for how in t.rng.sample(["rot", "shift", "cut short", "another's", "remove"], 5):
        lab.operate("cache", "fetch", f"{MAIN}/shelf/", "--site", t.rng.choice(lab.sites), "--for", "1m")
        for gateway in gateways:
            spoil(t, gateway, how)
        with t.span("flawless", check="cache", stopped=[], **{"while": f"with spoiled caches ({how})"}):
            t.ranges(lab.sites, f"with spoiled caches ({how})", copies=False)
    if not disk_hits(t):
        raise ProvesNothing("no read was served from a disk cache")
    t.clients.stop()
    name, site = t.clients.shelve(t.insist(lambda g: t.clients.put(g, MAIN, "ahead", 3 * MIB)))["key"], t.rng.choice(lab.sites)
    for gateway in gateways:
        spoil(t, gateway, "remove")
    t.must("cache", "fetch", f"{MAIN}/{name}", "--site", site)
    with t.span("apart", site=None):
        restart(t, gateways)
        t.heals()
    t.insist(lambda _: t.clients.get(t.clients.gateway(t.rng, site), MAIN, name, span="0-"))
    if disk_hits(t) < 2 * MIB:
        t.breach("cache", f"of 3 MiB that were fetched ahead, {disk_hits(t)} bytes came from the disk after a restart")
