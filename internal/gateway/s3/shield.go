package s3

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
)

// A key may hold characters that XML cannot, and a listing gives them as S3 does. encoding/xml would refuse them when they
// come back in a batch, so it is shown each as DEL and a letter. DEL itself is among them, and comes first.
const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcde"

var shielded = []rune("\x7f\x01\x02\x03\x04\x05\x06\a\b\v\f\x0e\x0f\x10\x11\x12\x13\x14\x15\x16\x17\x18\x19\x1a\x1b\x1c\x1d\x1e\x1f\ufffe\uffff")

func shieldOf(i int) []byte { return []byte{0x7f, letters[i]} }

// reference matches one to a character, or a stretch in which that would be mere text.
var reference = regexp.MustCompile(`(?s)&#(x[[:xdigit:]]+|[0-9]+);|<!\[CDATA\[.*?(\]\]>|$)|<!--.*?(-->|$)|<\?.*?(\?>|$)`)

// shield prepares a document for encoding/xml. It at most doubles it.
func shield(document []byte) []byte {
	for i, c := range shielded {
		if bytes.ContainsRune(document, c) {
			document = bytes.ReplaceAll(document, []byte(string(c)), shieldOf(i))
		}
	}
	if !bytes.Contains(document, []byte("&#")) {
		return document
	}
	return reference.ReplaceAllFunc(document, func(match []byte) []byte {
		if match[0] != '&' {
			return match
		}
		digits, base := string(match[len("&#"):len(match)-1]), 10
		if digits[0] == 'x' {
			digits, base = digits[1:], 16
		}
		c, _ := strconv.ParseInt(digits, base, 32)
		if i := slices.Index(shielded, rune(c)); i >= 0 {
			return shieldOf(i)
		} else if utf16.IsSurrogate(rune(c)) {
			return []byte("&;") // which is refused. encoding/xml would read U+FFFD, and so name another key
		}
		return match
	})
}

// unshield gives back the text of a document that went through shield.
var unshield = func() *strings.Replacer {
	var pairs []string
	for i, c := range shielded {
		pairs = append(pairs, string(shieldOf(i)), string(c))
	}
	return strings.NewReplacer(pairs...)
}()
