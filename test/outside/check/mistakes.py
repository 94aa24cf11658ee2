"""Scenarios in which only old versions stand between a mistake and a loss."""

import random
import threading
import time

import content
import s3
from clients import MIB, ok, together
from endurance import AT_ONCE, disks, end_uploads, stream, thin
from judge import VERSIONED
from scenarios import break_site, lose, mend, restore, scenario
from stacks import ENABLED, SUSPENDED
from trial import SERVICE, wait
from versioned import configuration


def bucket_of(t):
    bucket = t.insist(lambda g: t.clients.simple("create-bucket", g, "PUT", f"{VERSIONED}{next(t.history.numbers)}"))["bucket"]
    t.clients.versioned.others.append(bucket)
    return bucket


def trespass(t, bucket):
    """Neither the public nor a key for part of the bucket gets at what versioning keeps."""
    c, editor = t.clients, t.clients.keys["editor"]

    def refused(key, method, name, query, **options):
        record = c.send("odd", c.gateway(random), method, bucket, name, key=key, query=query, **options)[0]
        if ok(record):
            t.breach("access", f"{key.name} may {method} {bucket}/{name} with {query}")

    for name, id, etag, *_ in t.versions(t.lab.sites)[bucket]:
        refused(s3.ANONYMOUS, "GET", name, {"versionId": id})
        if etag:
            refused(editor, "DELETE" if name.startswith("work/") else "GET", name, {"versionId": id})
    refused(s3.ANONYMOUS, "GET", "", {"versions": ""})
    refused(editor, "GET", "", {"versions": ""})
    refused(editor, "PUT", "", {"versioning": ""}, **configuration(SUSPENDED))


@scenario(*AT_ONCE, "--pack-after", "4s")
def undone(t):
    """A folder is overwritten and deleted while garbage is freed at once. After packing, faults and restores, `undelete` must put it back."""
    c, lab, rng, bucket = t.clients, t.lab, t.rng, bucket_of(t)
    c.large = False
    names = [f"{folder}/{n:02}" for folder in ("work", "works") for n in range(40)]

    def each(names, request):
        together(*(lambda name=name: t.insist(lambda g: request(g, name)) for name in names))

    def write(gateway, name):
        return c.assemble(random, name, [5 * MIB, 99], bucket) if random.random() < .05 else c.put(gateway, bucket, name, c.size(random))

    def entries():
        return wait(SERVICE, lambda: c.versioned.pages(lambda: c.gateway(random), bucket, "", 1000).get("entries"))

    def current(prefix):
        etags = {}
        wait(SERVICE, lambda: c.unjudged_list(c.gateway(random), bucket, etags))
        return {(name, etag) for name, etag in etags.items() if name.replace("%2F", "/").startswith(prefix)}

    t.make_key("editor", "--write", f"{bucket}/work/")
    t.must("bucket", "public", bucket)
    each(names[::3], write)
    t.insist(lambda g: c.versioned.set(g, bucket, ENABLED))
    with t.span("apart", site=None):
        site = rng.choice(lab.sites)  # so that versions are old before they are recoded
        c.avoid.update(lab.names("gateway", site))
        undo = break_site(t, site, ["kill", "cut"])
        t.serves([s for s in lab.sites if s != site])
        each(rng.sample(names, 50), write)
        each(rng.sample(names, 10), lambda g, name: c.delete(g, bucket, name))
        t.sleep(3)
        moment, before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), current("work/")
        t.sleep(3)
        each(rng.sample(names, 30), write)
        each(rng.sample(names, 70), lambda g, name: c.delete(g, bucket, name))
        mend(t, [undo])
        c.avoid.clear()
        stream(t, 40, losses=6)
        t.heals()
        lose(t, rng.random() < .5, rng.choice([lab.metadata(), lab.catalog()]))
        restore(t, ("restore", "--lost-objects"))
        t.heals()
    c.stop()
    trespass(t, bucket)
    t.sweep(lab.sites, "before `undelete`")
    kept, beside = t.versions(lab.sites)[bucket], current("works/")
    t.must("undelete", f"{bucket}/work/", "--as-of", moment, "--dry-run")
    t.versions(lab.sites)  # the judge knows of no change
    c.versioned.others.remove(bucket)  # nor will it know of those that follow
    c.touched -= {(bucket, name) for name in names}
    words = ("undelete", f"{bucket}/work/", "--as-of", moment)
    lab.operate(*words, timeout=rng.uniform(.2, 1))
    t.must(*words)
    if before - current("work/") or current("works/") != beside:
        t.breach("undelete", f"not back: {before - current('work/')}; changed outside the prefix: {current('works/') ^ beside}")
    lost = {tuple(e[:3]) for e in kept if e[2]} - {tuple(e[:3]) for e in entries()}
    if lost:
        t.breach("undelete", f"it erased {lost}")
    for name, etag in current("work/"):
        record, _, body = wait(SERVICE, lambda: ok((got := c.send("odd", c.gateway(random), "GET", bucket, name.replace("%2F", "/")))[0]) and got)
        if body != content.render(c.contents[etag.strip('"')]):
            t.breach("undelete", f"{name} came back with other bytes")
    each(names, lambda g, name: c.send("odd", g, "DELETE", bucket, name)[0])
    if ok(c.send("odd", c.gateway(random), "DELETE", bucket)[0]):
        t.stuck("buckets", "a bucket was deleted with its old versions")
    each(entries(), lambda g, e: c.send("odd", g, "DELETE", bucket, e[0], query={"versionId": e[1]})[0])
    wait(SERVICE, lambda: end_uploads(t, bucket))
    thin(t)
    disks(t)


@scenario(*AT_ONCE)
def overtaken(t):
    """Versioning is enabled while overwrites are under way at a site that is frozen or cut off. They end later, and must replace nothing."""
    c, lab = t.clients, t.lab
    c.large = False
    for site in t.rng.sample(lab.sites, 3):
        bucket, enabled, names = bucket_of(t), threading.Event(), [f"k{n}" for n in range(12)]

        def enable():
            try:
                t.sleep(1)
                undo = break_site(t, site, ["pause", "cut", "deaf"])
                others = [g for g in lab.gateways if g.site != site]
                t.insist(lambda _: c.versioned.set(random.choice(others), bucket, ENABLED))
                together(*(lambda name=name: t.insist(lambda _: c.put(random.choice(others), bucket, name, 5000)) for name in names[::2]))
                c.versioned.list(lambda: random.choice(others), bucket, "", 1000)
                undo()
            finally:
                enabled.set()

        together(*(lambda name=name: t.insist(lambda g: c.put(g, bucket, name, c.size(random))) for name in names[:8]))
        with t.span("apart", site=site):
            together(enable, *(lambda name=name: c.put(c.gateway(random, site), bucket, name, c.size(random) + 8, before_last_byte=enabled.wait) for name in names))
        t.heals()
