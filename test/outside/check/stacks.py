"""Decides whether one order of a key's requests explains their answers, in a bucket that keeps versions.

The state of a key is its entries, newest first. The steps are those of `linear`, and their tests are put to the entry that
the request named, or else to the newest. The clients leave a key after a few changes, so a plain search will do.
"""

import collections
import math

import linear

OFF, ENABLED, SUSPENDED = "", "Enabled", "Suspended"
NULL = "null"

Entry = collections.namedtuple("Entry", "id version")  # a delete marker has no version


def listed(entry):
    """What a listing shows of an entry."""
    return entry.id, entry.version and entry.version.etag


def holds(step, stack):
    r, (kind, *about) = step.request, step.test
    if r["op"] == "list-versions":
        shown = [listed(e) for e in stack]
        if kind == "over":
            return not all(e in shown for e in about) or shown.index(about[0]) < shown.index(about[1])
        return {"latest": about[0] in shown[:1], "older": about[0] in shown[1:], "lacks": about[0] not in shown}[kind]
    if r["op"] == "delete-bucket":
        return not stack
    asked = None if isinstance(step.effect, linear.Version) else r.get("asked")  # a copy names its source
    entry = next((e for e in stack if asked in (None, e.id)), None)
    if r["op"] in ("get", "head"):
        if r["status"] in (404, 405) and r.get("marker", False) != bool(entry):
            return False
        if ("saw" in r or r.get("marker")) and not (entry and entry.id == r.get("version", NULL)):
            return False
    if asked and r["op"] == "delete" and entry and step.effect is None and not step.optional and r.get("marker", False) != (not entry.version):
        return False
    return linear.holds(step.test, entry and entry.version)


def unexplained(steps, modes):
    """Returns None if there is an order, or else the step at which the longest order ends, and the entries before it.

    `modes` gives the settings that the bucket may have had during a step.
    """
    steps = sorted(steps, key=lambda s: s.call)
    changes = [s for s in steps if s.effect is not linear.READ]
    given = collections.Counter(s.request.get("version") for s in changes if not s.optional and (s.effect or not s.request.get("asked")))
    # An id that was seen, and given to nobody, is of some change with an unknown outcome.
    seen = {s.test[1] for s in steps if s.test[0] in ("latest", "older")}
    seen |= {(s.request["version"], s.request.get("saw", {}).get("etag")) for s in steps
             if s.request["op"] in ("get", "head") and "version" in s.request}
    stray = {(id, etag) for id, etag in seen if id != NULL and id not in given}
    over = {(s.test[1][0], s.test[2][0]) for s in steps if s.test[0] == "over" and NULL not in (s.test[1][0], s.test[2][0])}

    def results(step, stack, used):
        r = step.request

        def without(id):
            return tuple(e for e in stack if e.id != id)

        if not step.effect and r.get("asked"):
            yield without(r["asked"]), used
            return
        for mode in modes(step):
            id = r.get("version", NULL)
            if not step.optional and ((id != NULL) != (mode == ENABLED) or id != NULL and given[id] > 1
                                      or not step.effect and r.get("marker", False) != (mode != OFF)):
                continue
            if mode != ENABLED:
                yield (Entry(NULL, step.effect),) * bool(step.effect or mode == SUSPENDED) + without(NULL), used
                continue
            ids = [i for i, etag in stray if i not in used and etag == (step.effect and step.effect.etag)] + ["unseen"] if step.optional else [id]
            for id in ids:
                if not any((e.id, id) in over for e in stack):
                    yield (Entry(id, step.effect), *stack), used | {id}

    todo, tried, longest = [(tuple(steps), (), frozenset())], set(), (-math.inf, None, ())
    while todo:
        left, stack, used = todo.pop()
        while True:  # a read that can be answered now loses nothing by it
            due = min((s for s in left if not s.optional), key=lambda s: s.ret, default=None)
            if not due:
                return None
            rest = tuple(s for s in left if s.call > due.ret or s.effect is not linear.READ or not holds(s, stack))
            if len(rest) == len(left):
                break
            left = rest
        if (left, stack, used) in tried:
            continue
        tried.add((left, stack, used))
        if len(tried) > linear.LIMIT:
            raise linear.Undecided()
        if due.ret > longest[0]:
            longest = due.ret, due, stack
        for step in sorted((s for s in left if s.call <= due.ret and s.effect is not linear.READ and holds(s, stack)), key=lambda s: -s.ret):
            rest = tuple(s for s in left if s is not step)
            todo += [(rest, *result) for result in results(step, stack, used)][::-1]
    return longest[1:]
