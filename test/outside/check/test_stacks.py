"""Shows that the judge of versions can fail."""

import random
import unittest

import test_judge
from stacks import ENABLED, NULL, SUSPENDED


class Story(test_judge.Story):
    """Write v gets the id "v", unless it is told otherwise. Markers have letters."""

    def __init__(self, mode=ENABLED):
        super().__init__()
        self.add("create-bucket", 200, key="")
        if mode:
            self.set(mode)

    def add(self, op, status, **fields):
        return super().add(op, status, **{"bucket": "versioned", **fields})

    def set(self, mode, status=200):
        return self.add("put-versioning", status, key="", mode=mode)

    def put(self, v, status=200, **fields):
        return super().put(v, status, **({"version": str(v)} if status == 200 else {}) | fields)

    def get(self, v, **fields):
        return super().get(v, **({"version": str(v)} if v else {}) | fields)

    def mark(self, id):
        return self.add("delete", 204, marker=True, version=id)

    def remove(self, id, status=204, **fields):
        return self.add("delete", status, asked=id, version=id, **fields)

    def versions(self, *entries, latest=0, **fields):
        """Each entry is a write, a marker's id, or an id with a write."""
        pairs = [(str(e), e) if isinstance(e, int) else (e, None) if isinstance(e, str) else e for e in entries]
        return self.add("list-versions", 200, key="", prefix="", page=99, truncated=False, **fields,
                        entries=[["k", id, v and self.writes[v]["etag"], 100 * bool(v), n == latest, 0] for n, (id, v) in enumerate(pairs)])


S, NEW = Story, ["if-none-match", "*"]

SOUND = {
    "an old version is read": S().put(1).put(2).get(1, asked="1").get(2).versions(2, 1),
    "a marker hides, and is removed": S().put(1).mark("m").get(None, marker=True, version="m").list().remove("m", marker=True).get(1),
    "a marker is asked for": S().mark("m").add("get", 405, asked="m", marker=True, version="m"),
    "the newest is removed": S().put(1).put(2).remove("2").get(1).get(None, asked="2", code="NoSuchVersion").remove("2"),
    "a write over a marker creates": S().put(1).mark("m").put(2, condition=NEW).versions(2, "m", 1),
    "what was there before stays": S(None).put(1, version=NULL).set(ENABLED).put(2).versions(2, (NULL, 1)),
    "suspended": S(None).put(1, version=NULL).set(ENABLED).put(2).set(SUSPENDED).put(3, version=NULL).versions((NULL, 3), 2).mark(NULL).versions(NULL, 2),
    "unknown outcomes land late": S().put(1, 503).add("delete", 0).put(2).versions(2).versions("m", 1, 2),
    "an unknown setting": S(None).set(ENABLED, 503).put(1, version=NULL).put(2),
    "racing writes": S().put(1, ret=9).put(2).wait(9).versions(1, 2),
}

DOCTORED = {
    "an overwrite loses a version": (S().put(1).put(2).get(None, asked="1", code="NoSuchVersion"), "versions"),
    "a restore loses a version": (S().put(1).put(2).loss().versions(2), "versions"),
    "a restore loses a marker": (S().put(1).mark("m").loss().get(1), "versions"),
    "an id gives another version": (S().put(1).put(2).get(2, asked="1"), "versions"),
    "a read names another id": (S().put(1).put(2).get(2, version="1"), "versions"),
    "an id is given twice": (S().put(1).remove("1").put(2, version="1"), "versions"),
    "a removed version is read": (S().put(1).put(2).remove("1").get(1, asked="1"), "versions"),
    "a removed version is listed": (S().put(1).put(2).remove("1").versions(2, 1), "versions"),
    "the wrong version becomes current": (S().put(1).put(2).put(3).remove("3").get(1), "versions"),
    "none becomes current": (S().put(1).put(2).remove("2").get(None), "versions"),
    "a removal takes a racing write": (S().put(1).remove("1", ret=9).put(2).wait(9).versions(), "versions"),
    "a stale gateway overwrites": (S(None).put(1, version=NULL).set(ENABLED).put(2, version=NULL), "versions"),
    "a slow write overwrites": (S(None).put(1, version=NULL).set(ENABLED).put(2, version=NULL, call=2.7, whole=4), "versions"),
    "a delete leaves no marker": (S().put(1).add("delete", 204), "versions"),
    "a 404 hides its marker": (S().put(1).mark("m").get(None), "versions"),
    "a plain listing shows a deleted key": (S().put(1).mark("m").list(("k", 1)), "versions"),
    "a repeated commit makes two versions": (S().put(1).versions(("x", 1), 1), "versions"),
    "an unknown write lands twice": (S().put(1, 503).versions(("x", 1), ("y", 1)), "versions"),
    "an unknown write comes back": (S().put(1, 503).versions(1).remove("1").versions(1), "versions"),
    "an unknown delete lands twice": (S().add("delete", 503).versions("m", "n"), "versions"),
    "a refused write is a version": (S().put(1).put(2, 412, condition=NEW).versions(1, 2), "versions"),
    "a marker fails a creation": (S().mark("m").put(1, 412, condition=NEW), "versions"),
    "versions out of order": (S().put(1).put(2).put(3).versions(3, 1, 2), "versions"),
    "racing writes change places": (S().put(1, ret=9).put(2).wait(9).put(3).versions(3, 1, 2).versions(3, 2, 1), "versions"),
    "none is the latest": (S().put(1).versions(1, latest=None), "versions"),
    "a version is listed twice": (S().put(1).put(2).versions(2, 1, 1), "listing"),
    "suspension erases a version": (S().put(1).set(SUSPENDED).put(2, version=NULL).versions((NULL, 2)), "versions"),
    "two null versions": (S(None).put(1, version=NULL).set(ENABLED).put(2).set(SUSPENDED).put(3, version=NULL).versions((NULL, 3), 2, (NULL, 1)), "versions"),
    "the setting is lost": (S().loss().add("get-versioning", 200, key="", mode=""), "versions"),
    "an old version has other bytes": (S().put(1).put(2).get(1, asked="1", saw={"md5": "0"}), "bytes"),
    "a version is dated anew": (S().put(1).get(1, saw={"date": 1}).put(2).remove("2").get(1, saw={"date": 2}), "dates"),
}


def served(rng):
    """What a right server could have answered, with requests that overlap and answers that are lost."""
    story, stack = Story(), []
    for v in range(1, 15):
        kind, lost = rng.random(), rng.random() < .2
        if kind < .5:
            story.put(v, 503 if lost else 200)
            stack.insert(0, v)
        elif kind < .7:
            story.add("delete", 503) if lost else story.mark(f"m{v}")
            stack.insert(0, f"m{v}")
        elif stack:
            entry = stack.pop(rng.randrange(len(stack)))
            story.remove(str(entry), 503 if lost else 204, marker=isinstance(entry, str) and not lost)
        story.versions(*stack)
    for r in story.records[2:]:
        r.update(call=max(r["call"] - rng.random() * 4, 2.6), ret=r["ret"] + rng.random() * 4)
    return story.wait(9), stack


class StacksTest(unittest.TestCase):
    def test_sound_histories_pass(self):
        for name, story in SOUND.items():
            with self.subTest(name):
                self.assertEqual(story.verdict(), [])

    def test_doctored_histories_fail(self):
        for name, (story, check) in DOCTORED.items():
            with self.subTest(name):
                self.assertEqual(story.verdict(), [check])

    def test_a_right_server_passes_until_it_loses_a_version(self):
        rng = random.Random(1)
        for _ in range(100):
            story, stack = served(rng)
            self.assertEqual(story.versions(*stack).verdict(), [])
            if stack:
                stack.pop(rng.randrange(len(stack)))
                self.assertEqual(story.versions(*stack).verdict(), ["versions"])
