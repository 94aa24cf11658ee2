package ledger

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// othersServe says that a majority of the voters run and have recovered. Between them they have all that the archive does.
// Once that is no longer so, whoever starts next needs the archive, and brings it to the others.
func othersServe(ctx context.Context, c Config) bool {
	return mostServe(c, askOthers(ctx, c, fetchRequest{}))
}

// findDonors gives the voters that serve, if they are a majority.
func findDonors(ctx context.Context, c Config) []consensus.ID {
	if answers := askOthers(ctx, c, fetchRequest{}); mostServe(c, answers) {
		return serving(answers)
	}
	return nil
}

// othersStandIn says that a ledger can get from the others all that the archive fails to give it. One is enough if the end
// of the log is known, and it has that: no ledger recovers before it has caught up with all the others, or with the archive.
// The survey is nil if there is none.
func othersStandIn(ctx context.Context, c Config, survey *archive.Survey) bool {
	if survey == nil || survey.End().Index == 0 || survey.Unproven() != nil && !c.Consent || errors.As(survey.Doubt, new(*stripe.Erasure)) {
		return mostServe(c, askOthers(ctx, c, fetchRequest{Stuck: &c.Self}))
	}
	answers := askOthers(ctx, c, fetchRequest{Fetch: consensus.Fetch{After: []consensus.Position{survey.End()}}, Stuck: &c.Self})
	hasEnd := func(s consensus.Supply) bool {
		return s.After == survey.End() && !s.Conflict && s.State.End.Index >= survey.Reach
	}
	return mostServe(c, answers) || slices.ContainsFunc(slices.Collect(maps.Values(answers)), hasEnd)
}

func mostServe(c Config, answers map[consensus.ID]consensus.Supply) bool {
	return 2*len(serving(answers)) > len(c.Voters)
}

func serving(answers map[consensus.ID]consensus.Supply) []consensus.ID {
	return slices.DeleteFunc(slices.Collect(maps.Keys(answers)), func(id consensus.ID) bool { return answers[id].State.Recovering })
}

// askOthers gives the answers of the voters that run.
func askOthers(ctx context.Context, c Config, question fetchRequest) map[consensus.ID]consensus.Supply {
	ctx, cancel := context.WithTimeout(ctx, trustAfter)
	defer cancel()
	answers := make(map[consensus.ID]consensus.Supply)
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, id := range c.Voters {
		if id == c.Self {
			continue
		}
		asking.Go(func() {
			if supply, err := askOne(ctx, c, id, question); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = supply
			}
		})
	}
	asking.Wait()
	return answers
}

// askOne also echoes a challenge. That must be over before this start goes on, since it says that the ledger is still stuck.
func askOne(ctx context.Context, c Config, id consensus.ID, request fetchRequest) (consensus.Supply, error) {
	var answer fetchAnswer
	request.Fetch.To, request.Key = id, c.keyID()
	encoded, err := c.Peers.Fetch(ctx, id, format.EncodeFile(request))
	if err == nil {
		err = format.DecodeFile(encoded, &answer)
	}
	if err == nil && answer.Challenge != 0 {
		request.Fetch.After, request.Echo = nil, answer.Challenge
		_, _ = c.Peers.Fetch(ctx, id, format.EncodeFile(request)) // or else the next try is challenged again
	}
	return answer.Supply, err
}
