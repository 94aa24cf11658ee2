package s3_test

import (
	"encoding/json"
	"fmt"
	"html/template"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The button has a name, so a field follows the file.
var formPage = template.Must(template.New("").Parse(`<!doctype html><meta charset="utf-8">
<form action="{{.URL}}" method="post" enctype="multipart/form-data">
{{range $name, $value := .Fields}}<input type="hidden" name="{{$name}}" value="{{$value}}">{{end}}
<input type="file" name="file"><input type="submit" name="send" value="Upload"></form>`))

func TestOthersAreGivenAccessAsTheManualSays(t *testing.T) {
	x := startTools(t, strings.Fields(fixture.SmallAndEager)...)
	script, err := filepath.Abs("testdata/boto3_access.py")
	x.Must(err)
	x.aBrowserSendsAForm(x.run(nil, "python3", script, x.url(1), labtest.Bucket))

	station := x
	station.key = x.newKey("--upload", labtest.Bucket+"/downlink/", "--expires", "90d")
	x.Must(os.WriteFile(filepath.Join(x.home, "pass"), noise(9e6), 0o600))
	station.aws(0, "s3", "cp", "pass", s3URL+"downlink/pass")
	if _, err := station.try(nil, "aws", "--endpoint-url", x.url(0), "s3", "cp", s3URL+"downlink/pass", "-"); !strings.Contains(fmt.Sprint(err), "403") {
		t.Errorf("the station's download got %v", err)
	}
	brief := x
	brief.key = x.newKey("--read", labtest.Bucket, "--expires", "1ms")
	if _, err := brief.try(nil, "aws", "--endpoint-url", x.url(2), "s3", "ls"); !strings.Contains(fmt.Sprint(err), "expired") {
		t.Errorf("an expired key got %v", err)
	}
	x.Run("bucket", "public", labtest.Bucket+"/downlink/", "--list")
	if listed := x.aws(3, "--no-sign-request", "s3", "ls", s3URL+"downlink/"); !strings.Contains(listed, "9000000 pass") {
		t.Errorf("anyone sees %q", listed)
	}
	shown := string(x.Run("key", "list")) + string(x.Run("bucket", "list"))
	for _, want := range []string{"works until", "expired", labtest.Bucket + "/downlink/*", "anyone in part, with listing"} {
		if !strings.Contains(shown, want) {
			t.Errorf("%q is not in\n%s", want, shown)
		}
	}
}

func (x tools) aBrowserSendsAForm(signed string) {
	var form struct {
		URL    string
		Fields map[string]string
	}
	x.Must(json.Unmarshal([]byte(signed), &form))
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { formPage.Execute(w, form) }))
	defer site.Close()
	b := fixture.StartBrowser(x.t, x.Cluster)
	for _, c := range []struct {
		size int
		want string
	}{{100, "<Key>ana/été 100</Key>"}, {3 << 20, "<Key>ana/été 3145728</Key>"}, {5<<20 + 1, "EntityTooLarge"}} {
		name, data := fmt.Sprint("été ", c.size), noise(c.size)
		x.Must(os.WriteFile(filepath.Join(x.home, name), data, 0o644))
		b.Do(chromedp.Navigate(site.URL), chromedp.SetUploadFiles(chromedp.CSS("[name=file]"), []string{filepath.Join(x.home, name)}),
			chromedp.Click(chromedp.CSS("[name=send]")))
		b.Await(fmt.Sprintf("document.documentElement.textContent.includes(%q)", c.want))
		_, err := x.try(nil, "aws", "--endpoint-url", x.url(2), "s3", "cp", s3URL+"ana/"+name, "back")
		if back, _ := os.ReadFile(filepath.Join(x.home, "back")); (err == nil && string(back) == string(data)) == (c.want == "EntityTooLarge") {
			x.t.Errorf("%s came back with %d bytes: %v", name, len(back), err)
		}
	}
}
