// Package core decides everything that a site's healer does about repair. It is a state machine:
// [Core.Step] takes the time and one [Event], and gives the [Command]s to carry out. It has no lock,
// clock, goroutine or random source, and nothing depends on the order of a Go map, so the same events
// always give the same commands. Package healer drives it with a real cluster, and package simulate
// with a model. docs/repair.md follows one repair through it.
//
// # Driving it
//
// Give it a [MapChanged] first, and whenever the cluster file or the cluster map has changed. Poll
// each of the site's nodes and gateways, and report every outcome. Send a [Tick] now and then, and
// soon after [Core.Stale] turns true. A Tick looks at every volume. Any other event costs time in
// proportion to the jobs under way, at most.
//
// A command that has a [Call] is answered exactly once, with an error if it took too long, unless a
// [Cancel] comes first. An answer after that is ignored. A command that failed or was cancelled may
// still have taken effect, or do so later. The core keeps the maps and slices that it is given, and
// changes none of them.
//
// All that the core knows comes from the map and from polls, so a new leader begins with a new Core.
// Only its long [Waits] are handed on.
//
// # Unverified slots
//
// A slot is unverified from when its node restarts, or reports damage, until a job that began later
// has compared it with its peers and filled it in. It counts as missing, but still serves as a
// helper. The map records a node's Boot only once none of its slots is unverified, so a new leader
// checks them again unless that work was finished. Until then it has an unverified Boot, by which the
// other sites count the node's slots against their margins.
//
// # Jobs
//
// A job makes this site's slots of one volume complete, by the protocol of package volume. Package
// schedule says which jobs are needed, how urgently, and where their slots go. Only this package knows
// where each stands, and so which may run. A job is always in one [State]:
//
//	Waiting ─ Sealing ─ Waiting ─ Listing ─ Rebuilding ─ Swapping ─ done
//	   │                             │       │  └ Settling, if stripes failed
//	Resting ───────── Stopping ──────┴───────┘
//
// Listing goes on a page ahead of rebuilding. A job stops early only for a [Reason], which is logged.
// What it has installed stays, and it resumes at the page where it stopped, unless the intent or the
// slots that it answers for have changed.
//
// # Salvage
//
// If a position lacks a stripe that could not be rebuilt, each other node with a copy of that slot gets a salvage: a small
// job of its own, which copies what the slot lacks. It and the volume's repair never wait for each other.
//
// # Batches
//
// A batch is a run of consecutive stripes that lack the same positions. One node, its worker, fetches
// the pieces and installs the fragments. Batches go out, the most endangered first, for as long as
// workers have memory, disks have short queues and the links' budget is not booked far ahead. Unless a
// job is in danger, an operator's pause or limit must allow it too.
//
// # Invariants
//
// Step panics if it finds one of these broken, since a new leader is better than a confused one.
//
//   - A job has just the calls under way that its state allows.
//   - A job swaps only after it has listed to the end, with enough nodes sealed for every page and no
//     doubt of their lists, and each listed stripe is rebuilt, dead in the catalog, or recorded as a gap.
//   - What is booked on workers, disks and links is the sum of the batches under way.
package core
