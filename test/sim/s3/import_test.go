package s3_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ops/importer"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// move imports the bucket "old" into "new" of the same cluster, through its last site.
type move struct {
	*labtest.Cluster
	t   *testing.T
	s3  *s3.Client
	key aws.Credentials
	url string
	way *http.Transport
	// beforeRead, if set, is called before each request to the source.
	beforeRead func(*http.Request)
	takeSource bool
}

var there, here = new("old"), new("new")

func simulateMove(t *testing.T, locked bool, body func(*move)) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		f := c.File()
		g := f.Gateways[len(f.Gateways)-1]
		m := &move{Cluster: c, t: t, key: aws.Credentials{AccessKeyID: f.AccessKey, SecretAccessKey: f.SecretKey}, url: g.URL}
		m.way = &http.Transport{DialContext: c.Sim.DialS3(g.Site), DisableKeepAlives: true, DisableCompression: true}
		m.s3 = s3.New(s3.Options{
			BaseEndpoint: &g.URL, UsePathStyle: true, Region: f.Region, HTTPClient: &http.Client{Transport: m.way},
			Credentials: credentials.StaticCredentialsProvider{Value: m.key},
		})
		m.must(m.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: there, ObjectLockEnabledForBucket: &locked}))
		body(m)
	})
}

func (m *move) must(_ any, err error) { m.t.Helper(); m.Must(err) }

func (m *move) RoundTrip(r *http.Request) (*http.Response, error) {
	if m.beforeRead != nil {
		m.beforeRead(r)
	}
	return m.way.RoundTrip(r)
}

func (m *move) try(ctx context.Context) (importer.Report, error) {
	client, err := m.Admin()
	m.Must(err)
	defer client.Close()
	gateways := client.S3("")
	defer gateways.Close()
	address, err := url.Parse(m.url)
	m.Must(err)
	source := &importer.Source{URL: address, Bucket: *there, Region: m.File().Region, Key: m.key, Transport: m}
	j := &importer.Job{Source: source, Bucket: *here, Gateways: gateways.InTurn, TakeSource: m.takeSource}
	if err = source.Open(ctx); err == nil {
		err = client.WithCatalog(ctx, func(c *catalog.Catalog) error { return j.Run(ctx, c) })
	}
	r, _ := j.Report()
	return r, err
}

// run demands what a run does, and the keys that it names.
func (m *move) run(want string) {
	m.t.Helper()
	r, err := m.try(m.t.Context())
	m.Must(err)
	got := fmt.Sprintf("copied %d amended %d", r.Versions+r.Markers, r.Amended)
	for _, line := range slices.Sorted(slices.Values(r.Lines())) {
		line, _, _ = strings.Cut(line, ":")
		got += ", " + strings.Join(strings.Fields(strings.ReplaceAll(line, `"`, "")), " ")
	}
	if got != want {
		m.t.Fatalf("got %q, want %q\n%v", got, want, r.Failures)
	}
}

func (m *move) put(bucket *string, key, content string) {
	m.t.Helper()
	m.must(m.s3.PutObject(m.t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(content)}))
}

func (m *move) remove(bucket *string, key string, id *string) {
	m.t.Helper()
	m.must(m.s3.DeleteObject(m.t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: &key, VersionId: id}))
}

func (m *move) tag(bucket *string, key, value string) {
	m.t.Helper()
	tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("class"), Value: &value}}}
	m.must(m.s3.PutObjectTagging(m.t.Context(), &s3.PutObjectTaggingInput{Bucket: bucket, Key: &key, Tagging: tagging}))
}

func (m *move) hold(bucket *string, key string, status types.ObjectLockLegalHoldStatus) {
	m.t.Helper()
	m.must(m.s3.PutObjectLegalHold(m.t.Context(), &s3.PutObjectLegalHoldInput{Bucket: bucket, Key: &key, LegalHold: &types.ObjectLockLegalHold{Status: status}}))
}

// versions gives a key's here, newest first.
func (m *move) versions(key string) (all []*catalog.Object) {
	fixture.EditCatalog(m.Cluster, func(c *catalog.Catalog) error {
		page, err := c.ListVersions(m.t.Context(), *here, catalog.Query{Prefix: key, Limit: 100})
		if err == nil {
			all = page.Entries
		}
		return err
	})
	return all
}

func TestAnImportTakesLaterTagsAndLocksAndKeepsThoseOfClients(t *testing.T) {
	simulateMove(t, true, func(m *move) {
		for _, key := range []string{"both", "covered", "lifted", "retained", "tagged"} {
			m.put(there, key, key)
			m.tag(there, key, "scratch")
		}
		m.hold(there, "lifted", "ON")
		m.run("copied 5 amended 0")

		until := time.Now().Add(time.Hour).Truncate(time.Second)
		retain := func(mode types.ObjectLockRetentionMode) {
			m.must(m.s3.PutObjectRetention(m.t.Context(), &s3.PutObjectRetentionInput{
				Bucket: there, Key: new("retained"), Retention: &types.ObjectLockRetention{Mode: mode, RetainUntilDate: &until}, BypassGovernanceRetention: new(true),
			}))
		}
		retain("GOVERNANCE")
		m.hold(there, "covered", "ON")
		m.put(here, "covered", "a client's")
		m.hold(here, "lifted", "OFF")
		m.tag(there, "tagged", "keep")
		m.tag(there, "both", "keep")
		m.tag(here, "both", "mine")
		m.run("copied 0 amended 3, failed both, newer here covered, newer here lifted")

		retain("COMPLIANCE")
		m.tag(there, "tagged", "for ever")
		m.run("copied 0 amended 2, failed both, newer here covered, newer here lifted")
		got := fmt.Sprintln(m.versions("both")[0].Tags[0].Value, m.versions("covered")[1].Lock.Hold, m.versions("lifted")[0].Lock.Hold,
			m.versions("retained")[0].Lock.Retention, m.versions("tagged")[0].Tags[0].Value)
		if want := fmt.Sprintf("mine ON OFF {COMPLIANCE %d} for ever\n", until.UnixMilli()); got != want {
			m.t.Errorf("got %q, want %q", got, want)
		}

		m.tag(there, "tagged", "late")
		m.beforeRead = func(r *http.Request) { // after the run has listed the archive
			if strings.HasSuffix(r.URL.Path, "/tagged") && r.URL.Query().Has("tagging") {
				m.tag(here, "tagged", "mine")
			}
		}
		m.run("copied 0 amended 0, failed both, failed tagged, newer here covered, newer here lifted")
		m.beforeRead, m.takeSource = nil, true
		m.run("copied 0 amended 3, newer here covered")
	})
}

func TestAnImportReplacesNoObjectThatAClientHasTagged(t *testing.T) {
	simulateMove(t, false, func(m *move) {
		keys := []string{"raced", "tagged", "untouched"}
		for _, key := range keys {
			m.put(there, key, "first")
			m.tag(there, key, "scratch")
		}
		m.run("copied 3 amended 0")
		time.Sleep(time.Minute)
		for _, key := range keys {
			m.put(there, key, "second")
		}
		m.tag(here, "tagged", "mine")
		m.beforeRead = func(r *http.Request) { // after the run has listed the archive
			if strings.HasSuffix(r.URL.Path, "/raced") && r.URL.Query().Has("tagging") {
				m.tag(here, "raced", "mine")
			}
		}
		m.run("copied 1 amended 0, failed raced, failed tagged")
		for _, key := range keys[:2] {
			if tags := m.versions(key)[0].Tags; len(tags) != 1 || tags[0].Value != "mine" {
				m.t.Errorf("%s has the tags %v", key, tags)
			}
		}
		m.beforeRead, m.takeSource = nil, true
		m.run("copied 2 amended 0")
	})
}

func TestAnImportPutsBackNoHoldThatWasSetOnBothSidesAndLiftedHere(t *testing.T) {
	simulateMove(t, true, func(m *move) {
		m.put(there, "held", "held")
		m.run("copied 1 amended 0")
		m.hold(there, "held", "ON")
		m.hold(here, "held", "ON")
		m.run("copied 0 amended 0")
		m.hold(here, "held", "OFF")
		m.run("copied 0 amended 0, newer here held")
	})
}

func TestAnImportUndoesNoChangeThatLeftAVersionAsItWasImported(t *testing.T) {
	simulateMove(t, true, func(m *move) {
		keys := []string{"raced", "retagged", "unseen"}
		for _, key := range keys {
			m.put(there, key, key)
			m.tag(there, key, "first")
		}
		m.run("copied 3 amended 0")
		for _, bucket := range []*string{there, here} {
			m.hold(bucket, "raced", "ON")
			m.hold(bucket, "unseen", "ON")
			m.tag(bucket, "retagged", "second")
		}
		m.hold(here, "unseen", "OFF")
		m.beforeRead = func(r *http.Request) { // after the run has listed the archive
			if strings.HasSuffix(r.URL.Path, "/raced") && r.URL.Query().Has("tagging") {
				m.hold(here, "raced", "OFF")
			}
		}
		m.run("copied 0 amended 0, failed unseen")
		m.beforeRead = nil
		m.tag(there, "retagged", "third") // the sides were seen to agree, so this change is the source's alone
		m.run("copied 0 amended 1, failed unseen, newer here raced")
	})
}

func TestAnImportUndoesNoDelete(t *testing.T) {
	simulateMove(t, false, func(m *move) {
		m.put(there, "deleted", "the source's")
		m.run("copied 1 amended 0")
		m.put(there, "raced", "the source's")
		time.Sleep(time.Minute)
		m.remove(here, "deleted", nil)
		m.beforeRead = func(r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/raced") && r.URL.Query().Has("tagging") {
				m.put(here, "raced", "a client's")
				m.remove(here, "raced", nil)
			}
		}
		m.run("copied 0 amended 0, newer here deleted, newer here raced")

		m.beforeRead = nil
		enabled := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
		m.must(m.s3.PutBucketVersioning(m.t.Context(), &s3.PutBucketVersioningInput{Bucket: there, VersioningConfiguration: enabled}))
		m.put(there, "rolled-back", "good")
		m.put(there, "rolled-back", "bad")
		m.put(there, "undeleted", "good")
		m.remove(there, "undeleted", nil)
		m.run("copied 4 amended 0, newer here deleted, newer here raced")
		for _, key := range []string{"rolled-back", "undeleted"} {
			m.remove(here, key, &m.versions(key)[0].VersionID)
		}
		m.run("copied 0 amended 0, newer here deleted, newer here raced, newer here rolled-back, newer here undeleted")
		if n := len(m.versions("")); n != 2 {
			m.t.Errorf("%d versions are here", n)
		}
		m.takeSource = true
		m.run("copied 4 amended 0, other date deleted, other date raced")
	})
}

func TestAnImportThatIsInterruptedAnywhereEndsWithAllVersionsAndDates(t *testing.T) {
	simulateMove(t, true, func(m *move) {
		ctx := m.t.Context()
		for _, key := range []string{"a", "b"} {
			m.put(there, key, "first")
			m.remove(there, key, nil)
			u, err := m.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: there, Key: &key})
			m.Must(err)
			part, err := m.s3.UploadPart(ctx, &s3.UploadPartInput{Bucket: there, Key: &key, UploadId: u.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader(key)})
			m.Must(err)
			parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}
			m.must(m.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: there, Key: &key, UploadId: u.UploadId, MultipartUpload: parts}))
		}
		stops := 0
		for after := time.Duration(0); ; after += 70 * time.Millisecond {
			limited, cancel := context.WithTimeout(ctx, after)
			_, err := m.try(limited)
			if cancel(); err == nil {
				break
			}
			stops++
		}
		m.run("copied 0 amended 0")
		if n := len(m.versions("")); n != 6 || stops < 5 {
			m.t.Errorf("%d versions are here after %d stops", n, stops)
		}
	})
}

func TestAnImportGoesOnIfItsGatewayFreezesInTheMiddleOfAnObject(t *testing.T) {
	simulateMove(t, false, func(m *move) {
		content := bytes.Repeat([]byte("pixels"), 4<<20)
		m.put(there, "scene", string(content))
		var frozen atomic.Bool
		m.beforeRead = func(r *http.Request) { // which comes once a gateway has been chosen
			if r.URL.Query().Has("tagging") && !frozen.Swap(true) {
				m.Must(m.Sim.Pause(m.Sim.Topology().Sites[0].Gateways[0].Name))
			}
		}
		began := time.Now()
		m.run("copied 1 amended 0")
		if took := time.Since(began); took < time.Minute || took > 2*time.Minute {
			m.t.Errorf("it took %v, and not about one minute of silence", took)
		}
		got, err := m.s3.GetObject(m.t.Context(), &s3.GetObjectInput{Bucket: here, Key: new("scene")})
		m.Must(err)
		defer got.Body.Close()
		if copied, err := io.ReadAll(got.Body); !bytes.Equal(copied, content) {
			m.t.Errorf("the copy has %d other bytes: %v", len(copied), err)
		}
	})
}
