"""The clients of buckets that keep versions. Like the others, they judge nothing."""

import base64
import collections
import hashlib
import threading
from xml.sax.saxutils import escape

import s3
from judge import VERSIONED, outcome
from stacks import ENABLED, NULL, SUSPENDED

CHANGES, IN_DOUBT = 14, 4  # a key is left after so many changes, and takes none while so many have no outcome
NAMES = ["k", "k/a", "k é+"]


def done(record):
    return outcome(record) == "done"


def document(text):
    return {"body": text.encode(), "headers": {"content-md5": base64.b64encode(hashlib.md5(text.encode()).digest()).decode()}}


def configuration(mode):
    return document(f"<VersioningConfiguration><Status>{mode}</Status></VersioningConfiguration>")


class Versioned:
    def __init__(self, clients):
        self.c = clients
        self.buckets = []                                # the first stays enabled, and each of the others changes its setting for a while
        self.others = []                                 # those that a scenario writes to
        self.known = collections.defaultdict(list)       # (id, ETag) by (bucket, key)
        self._settings = []                              # that the last bucket is yet to get
        self._folder, self._changes, self._in_doubt = collections.Counter(), collections.Counter(), collections.Counter()
        self._lock = threading.Lock()

    def set(self, gateway, bucket, mode):
        return self.c.simple("put-versioning", gateway, "PUT", bucket, query={"versioning": ""}, note={"mode": mode}, **configuration(mode))

    def setting(self, gateway, bucket):
        record, _, body = self.c.send("get-versioning", gateway, "GET", bucket, query={"versioning": ""})
        if done(record):
            record["mode"] = s3.parse(body).findtext("Status", "")
        return self.c.history.add(record)

    def remove(self, gateway, bucket, name, id, **options):
        return self.c.delete(gateway, bucket, name, note={"asked": id}, query={"versionId": id}, **options)

    def bulk_delete(self, gateway, bucket, ids):
        """`ids` has a version's id, or None, by key."""
        objects = "".join(f"<Object><Key>{escape(name)}</Key>{f'<VersionId>{id}</VersionId>' if id else ''}</Object>" for name, id in ids.items())
        each = {name: {"asked": id} for name, id in ids.items()}
        record, _, body = self.c.send("bulk-delete", gateway, "POST", bucket, query={"delete": ""}, note={"keys": list(ids), "each": each},
                                      **document(f"<Delete>{objects}</Delete>"))
        for e in s3.parse(body) if done(record) else []:
            record.setdefault("results", {})[e.findtext("Key")] = e.findtext("Code", "OK")
            each[e.findtext("Key")].update(marker=e.findtext("DeleteMarker") == "true", version=e.findtext("DeleteMarkerVersionId", NULL))
        return self.c.history.add(record)

    def list(self, *query):
        return self.c.history.add(self.pages(*query))

    def pages(self, gateway, bucket, prefix, page):
        """One record for all pages, each of which `gateway()` serves. An entry is a key, an id, an ETag, a size, whether it is the latest, and its page."""
        query, entries, first = {"versions": "", "prefix": prefix, "max-keys": page}, [], None
        for number in range(1000):
            record, _, body = self.c.send("list-versions", gateway(), "GET", bucket, query=query, note={"prefix": prefix, "page": page})
            first = first or record
            if not done(record):
                break
            root = s3.parse(body)
            entries += [[e.findtext("Key"), e.findtext("VersionId"), e.findtext("ETag", "").strip('"') or None, int(e.findtext("Size", 0)),
                         e.findtext("IsLatest") == "true", number] for e in root if e.tag in ("Version", "DeleteMarker")]
            record.update(call=first["call"], entries=entries, truncated=root.findtext("IsTruncated") == "true")
            if not record["truncated"]:
                break
            query.update({"key-marker": root.findtext("NextKeyMarker"), "version-id-marker": root.findtext("NextVersionIdMarker", "")})
        return record

    def keep(self, rng, site):
        """Makes the buckets, and changes their settings under the writers."""
        gateway = self.c.gateway(rng)
        if not self._settings:
            bucket = f"{VERSIONED}{next(self.c.history.numbers)}"
            if done(self.c.simple("create-bucket", gateway, "PUT", bucket)):
                self._settings = [ENABLED] if not self.buckets else [SUSPENDED, ENABLED, SUSPENDED, ENABLED, SUSPENDED][rng.random() < .8:]
                self.buckets.append(bucket)
        elif done(self.set(gateway, self.buckets[-1], self._settings[0])):
            self._settings.pop(0)
            self.setting(self.c.gateway(rng), self.buckets[-1])

    def turn(self, rng, site):
        if not self.buckets:
            return
        c, bucket = self.c, rng.choice([self.buckets[0], self.buckets[-1]])
        gateway, folder = c.gateway(rng, site), self._folder[bucket]
        if rng.random() < .15:  # by now its data may have been packed, recoded or rebuilt
            folder = rng.randint(0, folder)
        prefix, kind = f"{folder:03}/", rng.random()
        name = prefix + rng.choices(NAMES, [5, 2, 1])[0]
        known = self.known[bucket, name]
        id, etag = rng.choice(known[-rng.choice([1, 3, 0]):] or [(NULL, None)])
        if kind < .15:
            c.read(rng, gateway, bucket, name)
        elif kind < .35:
            c.get(gateway, bucket, name, rng.choice(["GET", "GET", "HEAD"]), version=id)
        elif kind < .47:
            for key, id, etag, *_ in self.list(lambda: c.gateway(rng), bucket, prefix, rng.choice([2, 5, 1000])).get("entries", [])[::-1]:
                if (id, etag) not in self.known[bucket, key]:
                    self.known[bucket, key].append((id, etag))
        elif kind < .5:
            c.list(gateway, bucket, prefix, rng.choice([1, 1000]), rng.choice(["", "/"]))
        else:
            with self._lock:
                if self._changes[bucket, name] >= CHANGES or self._in_doubt[bucket, name] >= IN_DOUBT:
                    self._folder[bucket] = max(self._folder[bucket], folder + 1)
                    return
                self._changes[bucket, name] += 1
                self._in_doubt[bucket, name] += 1
            record = self.change(rng, gateway, bucket, name, id, etag)
            with self._lock:
                self._in_doubt[bucket, name] -= outcome(record) != "unknown"
            if done(record) and "version" in record and ("write" in record or not record.get("asked")):
                known.append((record["version"], record.get("etag")))
            c.get(c.gateway(rng), bucket, name, patience=2)

    def change(self, rng, gateway, bucket, name, id, etag):
        c, kind = self.c, rng.random()
        if kind < .15:
            return c.delete(gateway, bucket, name, ["if-match", c.etag(rng, bucket, name)] if rng.random() < .2 else None, **c.temper(rng))
        if kind < .35:
            return self.remove(gateway, bucket, name, id, **c.temper(rng))
        if kind < .43:
            return self.bulk_delete(gateway, bucket, {name: rng.choice([id, None])})
        if kind < .53 and etag:
            return c.copy(gateway, bucket, name, (bucket, name), etag, fixed=True, version=id, **c.temper(rng)) if id != NULL else \
                c.copy(gateway, bucket, name, (bucket, name), c.etag(rng, bucket, name))
        if kind < .6:
            return c.assemble(rng, name, [rng.randrange(8, 300_000)], bucket)
        return c.put(gateway, bucket, name, min(c.size(rng), 300_000), c.condition(rng, bucket, name) if rng.random() < .4 else None, **c.temper(rng))
