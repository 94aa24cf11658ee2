package consensus

import (
	"errors"
	"slices"
	"time"
)

// TickEvery is how often Machine.Tick is to be called.
const TickEvery = 100 * time.Millisecond

// ErrDiverged means that more has failed than the rules allow for, such as two disks that went back together.
var ErrDiverged = errors.New("the ledgers' logs have diverged")

// Config says who a ledger is.
type Config struct {
	Self ID
	Boot uint64 // random, and new at each start
	// Voters are the ledgers to report to at first. They found the log if all of theirs are empty. From then on the log says who votes.
	Voters []ID

	Authority string // signs this ledger's topologies. Ledgers that differ in it cannot hear each other
}

// Saved is what a ledger's disk holds. The zero value is an empty disk.
type Saved struct {
	Promised Epoch
	Stable   Prefix  // no earlier than the last entry that was applied
	Unstable []Entry // all after Stable. Their data is not needed
}

// Output is what the machine wants done. The caller must save Promised and Entries, atomically, before it acts on
// Stable or Reports.
type Output struct {
	Sync     bool // Promised or Entries are new, and must reach the disk
	Promised Epoch
	Entries  []Entry // they replace all from the first one's index on

	Stable    Prefix     // entries up to here may be applied. Save it too, but it needs no sync
	Reports   []Report   // to send. They may be lost
	Proposals []Proposal // to put into etcd, once each
	Fetch     *Fetch     // to send in place of any earlier one, and to answer with Fetched or FetchFailed
	Rewatch   bool       // end the watch, and open another

}

// Machine is one ledger's part in the protocol. After any number of calls, Output says what to do.
// It is not safe for concurrent use.
type Machine struct {
	config     Config
	nonces     uint64
	now        int // in ticks
	promised   Epoch
	claimed    Epoch // see Heed
	log        tail
	recovering bool
	progressed int // when the log or the promise last changed

	peers    []*peer
	watch    *watch    // nil while there is none
	campaign *campaign // nil unless this ledger is asking for promises
	fetcher  fetcher

	polls, polled uint64 // the last that was begun, and answered
	own           answers

	out Output
	err error
}

// New starts a ledger on what its disk holds.
func New(config Config, saved Saved) (*Machine, error) {
	if err := checkVoters(config.Voters); err != nil {
		return nil, err
	}
	if saved.Stable.Index == 0 {
		saved.Stable.Members = Members{Voters: config.Voters}
	}
	m := &Machine{config: config, promised: saved.Promised, recovering: true, log: tail{stable: saved.Stable, end: saved.Stable}}
	for _, e := range saved.Unstable {
		m.log.add(e)
	}
	m.updatePeers()
	return m, nil
}

// Tick tells the machine that TickEvery has passed.
func (m *Machine) Tick() {
	m.now++
	m.updatePeers()
	m.noteLag()
	if m.watch != nil {
		m.finishChange()
		m.checkWatch()
	}
}

// Propose asks for an entry with this data, which may be empty. The proposal may be lost. If it has not become
// stable before an entry of a later epoch than its own does, its data never will.
func (m *Machine) Propose(data []byte) Proposal { return m.put(Proposal{Data: data}) }

// Output gives what is to be done since it was last called. After an error the ledger must stop.
func (m *Machine) Output() (Output, error) {
	m.advanceCampaign()
	m.follow()
	m.recoverFromAll()
	m.matchAnswers()
	m.advanceStable()
	m.countAnswers()
	m.fetch()
	m.report()
	if m.err != nil {
		return Output{}, m.err
	}
	out := m.out
	out.Promised, out.Stable, m.out = m.promised, m.log.stable, Output{}
	return out, nil
}

// Status is how a ledger stands.
type Status struct {
	End, Stable Position
	Members     Members // as of Stable
	Polled      uint64  // see Poll
	Recovering  bool
	Following   bool // its own watch feeds its log
	Open        bool // its log is in the latest epoch that it knows of, so a proposal can succeed
	Connected   bool // it hears a majority whose word counts
	Stranded    bool // every peer that is ahead has dropped the entries that it needs, or never had them
}

// Status is up to date after Output.
func (m *Machine) Status() Status {
	return Status{
		End: m.end(), Stable: m.log.stable.Position, Members: m.log.stable.Members, Polled: m.polled,
		Recovering: m.recovering, Following: m.following(), Open: m.open(), Stranded: m.stranded(),
		Connected: m.members().majority(m.available),
	}
}

func (m *Machine) end() Position    { return m.log.end.Position }
func (m *Machine) members() Members { return m.log.end.Members }
func (m *Machine) open() bool       { return m.promised != 0 && m.promised == m.log.end.Epoch }

func (m *Machine) nonce() Nonce {
	m.nonces++
	return Nonce{m.config.Boot, m.nonces}
}

func (m *Machine) put(p Proposal) Proposal {
	// Not the promised epoch: its first entry may yet stand for this proposal, and that has no data.
	p.ID, p.Epoch = m.nonce(), m.end().Epoch
	m.out.Proposals = append(m.out.Proposals, p)
	return p
}

// extend gives e the next position in the promised epoch, and writes it.
func (m *Machine) extend(e Entry) {
	e.Epoch, e.Index = m.promised, m.end().Index+1
	if e.Members != nil {
		e.Members = new(*e.Members)
		e.Members.Index = e.Index
	}
	e.Hash = e.HashAfter(m.end().Hash)
	m.write(e)
}

func (m *Machine) write(e Entry) {
	if e.Index <= m.end().Index {
		m.out.Entries = slices.DeleteFunc(m.out.Entries, func(old Entry) bool { return old.Index >= e.Index })
	}
	m.log.add(e)
	m.out.Entries, m.out.Sync, m.progressed = append(m.out.Entries, e), true, m.now
}
