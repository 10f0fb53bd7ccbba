package cli

import (
	"cmp"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"fathom.example/fathom/internal/model/input"
)

// overridableFlags take their last value, so that a command can override those of an alias or a wrapper script.
var overridableFlags = []string{"config", "output", "timeout"}

// recordedValue keeps the values of all occurrences of a flag. It also splits lists itself, because pflag reads only
// the first line of one.
type recordedValue struct {
	pflag.Value
	values []string
}

func recordFlagValues(flag *pflag.Flag) {
	flag.Value = &recordedValue{Value: flag.Value}
	if flag.DefValue == "[]" || flag.DefValue == "0s" {
		flag.DefValue = "" // pflag omits these defaults from the help text only for its own types.
	}
}

func (r *recordedValue) Set(text string) error {
	if r.Type() == "stringSlice" && input.Trim(text) != "" {
		r.values = append(r.values, input.SplitText(text)...)
		elements := slices.DeleteFunc(slices.Clone(r.values), isEmptyValue)
		return r.Value.(pflag.SliceValue).Replace(elements)
	}
	r.values = append(r.values, input.Trim(text))
	return r.Value.Set(text)
}

func isEmptyValue(value string) bool { return value == "" }

// checkFlagValues refuses an empty value, because an unset shell variable must not turn a filter into "match
// everything", and a value that a later one would replace. A daemon's flags are settings, which later ones override.
func checkFlagValues(command *cobra.Command) (err error) {
	if isDaemon := command.Flags().Lookup("metrics-address") != nil; isDaemon {
		return nil
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if recorded, isRecorded := flag.Value.(*recordedValue); isRecorded {
			err = cmp.Or(err, recorded.checkValues(flag.Name))
		}
	})
	return err
}

func (r *recordedValue) checkValues(flagName string) error {
	if slices.ContainsFunc(r.values, isEmptyValue) {
		return newUsageError(`--%s "": the value is empty`, flagName)
	}
	_, isList := r.Value.(pflag.SliceValue)
	if distinct := slices.Compact(slices.Clone(r.values)); len(distinct) > 1 && !isList &&
		!slices.Contains(overridableFlags, flagName) {
		return newUsageError("--%s %q: the flag takes one value, and already has %q", flagName, distinct[1], distinct[0])
	}
	return nil
}
