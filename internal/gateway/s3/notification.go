package s3

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/catalog"
)

const (
	webhookARN  = "arn:regrow:sqs::%s:webhook"
	eventPrefix = "s3:"
)

// webhookInARN takes any region, since some clients fill in their own.
var webhookInARN = regexp.MustCompile(`^arn:regrow:sqs:[^:]*:([^:]+):webhook$`)

type notificationConfiguration struct {
	QueueConfiguration []queueRule

	TopicConfiguration, CloudFunctionConfiguration []unread
	EventBridgeConfiguration                       *unread
}

type queueRule struct {
	Id     string
	Queue  string
	Event  []string
	Filter *keyFilter
}

type keyFilter struct {
	S3Key struct{ FilterRule []filterRule }
}

type filterRule struct{ Name, Value string }

func (s *server) putNotification(r *request) error {
	if !r.ownsBucket() {
		return errNotOwner
	}
	var config notificationConfiguration
	if err := s.readConfiguration(r, "NotificationConfiguration", &config); err != nil {
		return err
	} else if len(config.TopicConfiguration)+len(config.CloudFunctionConfiguration) > 0 || config.EventBridgeConfiguration != nil {
		return notImplemented("events to topics, functions or EventBridge, but only to a QueueConfiguration that names a webhook")
	}
	var rules []catalog.Notification
	for i, asked := range config.QueueConfiguration {
		if i > catalog.MostNotifications { // which are refused below, and must not be compared with each other first
			break
		} else if asked.Id == "" {
			config.QueueConfiguration[i].Id = config.unusedID(i + 1)
		}
		rule, err := config.QueueConfiguration[i].parse()
		switch {
		case err != nil:
			return err
		case !s.Cluster().HasWebhook(rule.Target):
			return invalidArgument("The cluster file has no webhook named %.100q. Its operator can add one.", rule.Target)
		case slices.ContainsFunc(config.QueueConfiguration[:i], func(other queueRule) bool { return other.Id == rule.ID }):
			return invalidArgument("Two rules have the Id %.100q.", rule.ID)
		}
		rules = append(rules, rule)
	}
	if err := s.rationBytes(r, int(r.body.size)); err != nil {
		return err
	}
	return s.Catalog.SetNotifications(r.commit, r.bucket, rules)
}

// unusedID names a rule that came with no id. Clients put back the rules that they have read, with the ids that they were given then.
func (c notificationConfiguration) unusedID(from int) string {
	for number := from; ; number++ {
		id := fmt.Sprint("rule-", number)
		if !slices.ContainsFunc(c.QueueConfiguration, func(q queueRule) bool { return q.Id == id }) {
			return id
		}
	}
}

func (q queueRule) parse() (rule catalog.Notification, _ error) {
	arn := webhookInARN.FindStringSubmatch(strings.TrimSpace(q.Queue))
	if arn == nil {
		return rule, invalidArgument("A Queue must be "+webhookARN+", with the name of a webhook in the cluster file.", "NAME")
	} else if len(q.Event) == 0 {
		return rule, malformed("A QueueConfiguration needs an Event.")
	}
	rule.ID, rule.Target = q.Id, arn[1]
	for _, name := range q.Event {
		t, prefixed := strings.CutPrefix(strings.TrimSpace(name), eventPrefix)
		if !prefixed || !catalog.EventType(t).Offered() {
			return rule, notImplemented("the event %.100q, but only those of s3:ObjectCreated, ObjectRemoved, ObjectTagging and LifecycleExpiration", name)
		}
		rule.Types = append(rule.Types, catalog.EventType(t))
	}
	if q.Filter == nil {
		return rule, nil
	}
	unset := map[string]*string{"prefix": &rule.Prefix, "suffix": &rule.Suffix}
	for _, f := range q.Filter.S3Key.FilterRule {
		name := strings.ToLower(f.Name)
		if unset[name] == nil {
			return rule, invalidArgument("A filter has one prefix and one suffix at most, and nothing else.")
		}
		*unset[name] = f.Value
		delete(unset, name)
	}
	return rule, nil
}

func (s *server) getNotification(r *request) error {
	rules, err := s.Catalog.Notifications(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	var config notificationConfiguration
	for _, rule := range rules {
		q := queueRule{Id: rule.ID, Queue: fmt.Sprintf(webhookARN, rule.Target)}
		for _, t := range rule.Types {
			q.Event = append(q.Event, eventPrefix+string(t))
		}
		filters := slices.DeleteFunc([]filterRule{{"prefix", rule.Prefix}, {"suffix", rule.Suffix}}, func(f filterRule) bool { return f.Value == "" })
		if len(filters) > 0 {
			q.Filter = new(keyFilter)
			q.Filter.S3Key.FilterRule = filters
		}
		config.QueueConfiguration = append(config.QueueConfiguration, q)
	}
	return r.writeXML("NotificationConfiguration", config)
}
