package units

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var (
	// leadingNumber is generous, so that a misplaced separator is blamed on the number and not on its unit.
	leadingNumber = regexp.MustCompile(`^\+?((?:[\d.,_'’ ]*\d)?\.?) ?(.*)$`)
	decimal       = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)$`)
	thousands     = regexp.MustCompile(`^[1-9]\d{0,2}((,\d{3})+|([_'’ ]\d{3})+)(\.\d*)?$`)
	separator     = regexp.MustCompile(`[,_'’ ]`)
	exponent      = regexp.MustCompile(`^[eE][-+]?\d+$`)
)

// cutNumber splits a text into the number that it begins with, as typed, and the rest. Any run of spaces counts as one.
func cutNumber(text string) (number, rest string) {
	m := leadingNumber.FindStringSubmatch(strings.Join(strings.Fields(text), " "))
	return m[1], m[2]
}

// cutDecimal is cutNumber, and gives the number as digits with at most a point. Its errors go on from the quoted text.
func cutDecimal(text, example string) (number, rest string, err error) {
	number, rest = cutNumber(text)
	bare := separator.ReplaceAllString(number, "")
	loneComma := strings.Count(number, ",") == 1 && !strings.Contains(number, ".")
	withPoint := strings.Replace(number, ",", ".", 1)
	switch {
	case decimal.MatchString(number):
		return number, rest, nil
	case loneComma && thousands.MatchString(number):
		return "", "", fmt.Errorf("has a comma that could mark thousands or decimals; write %s or %s", bare+rest, withPoint+rest)
	case loneComma && decimal.MatchString(withPoint):
		return "", "", fmt.Errorf("has a decimal comma; write it with a point, as %s", withPoint+rest)
	case thousands.MatchString(number):
		return bare, rest, nil
	case number != "":
		return "", "", fmt.Errorf("has a misplaced point, comma or space; write it like %s", example)
	case strings.HasPrefix(rest, "-"):
		return "", "", fmt.Errorf("is negative; write it like %s", example)
	}
	return "", "", fmt.Errorf("does not begin with a number; write it like %s", example)
}

// ParseNumber reads a number that has no unit and is not negative, such as a price or a share.
func ParseNumber(text string) (float64, error) {
	number, rest, err := cutDecimal(text, "2000 or 0.02")
	switch {
	case err != nil:
		return 0, fmt.Errorf("%q %w", text, err)
	case rest == "%":
		return 0, fmt.Errorf("%q is a percentage; write a share of 1, such as 0.5 for 50%%", text)
	case rest != "" && !exponent.MatchString(rest):
		return 0, fmt.Errorf("%q ends in %q; write the number in full, with no unit", text, rest)
	}
	x, err := strconv.ParseFloat(number+rest, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is too large", text)
	}
	return x, nil
}

// ParseCount reads a whole number that is not negative and fits in so many bits. Leading zeros do not make it octal.
func ParseCount(text string, bits int) (uint64, error) {
	number, rest := cutNumber(text)
	if thousands.MatchString(number) { // a count has no decimals, so 1,000 is not ambiguous
		number = separator.ReplaceAllString(number, "")
	}
	if rest != "" || number == "" || strings.Trim(number, "0123456789") != "" {
		return 0, fmt.Errorf("%q is not a whole number of 0 or more; write it in digits alone", text)
	}
	n, err := strconv.ParseUint(number, 10, bits)
	if err != nil {
		return 0, fmt.Errorf("%q is too large", text)
	}
	return n, nil
}
