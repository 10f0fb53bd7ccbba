package yamlfile

import (
	"errors"
	"math/big"
	"regexp"
)

var (
	// decimalPattern is a JSON number without a sign. Its lengths bound the cost of the exact conversion.
	decimalPattern = regexp.MustCompile(`^(0|[1-9]\d{0,29})(\.\d{1,30})?([eE][+-]?\d{1,2})?$`)
	// groupedPattern is a number in which the point may separate thousands, as it does in many locales.
	groupedPattern = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}$`)
)

// ParseWholeNumber accepts the decimal spellings of a whole number that JSON has, such as 2, 2.0 and 1e9. It refuses the
// octal and hexadecimal ones of YAML, and never rounds.
func ParseWholeNumber(text string) (uint64, error) {
	switch {
	case !decimalPattern.MatchString(text):
		return 0, errors.New("must be a decimal number without a sign, separators or leading zeros")
	case groupedPattern.MatchString(text):
		return 0, errors.New("is ambiguous, because the point may separate thousands; write only the digits of a whole number")
	}
	number, _ := new(big.Rat).SetString(text) // It accepts all that decimalPattern does.
	switch {
	case !number.IsInt():
		return 0, errors.New("must be a whole number")
	case !number.Num().IsUint64():
		return 0, errors.New("is too large")
	}
	return number.Num().Uint64(), nil
}
