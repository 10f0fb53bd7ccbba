package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// isPlanDiscarded reports whether Terraform, the parent process, plans the configuration only to refresh the state, as
// "refresh" and "destroy" do. The plugin protocol does not say so. The result is false without /proc.
func isPlanDiscarded() (isDiscarded bool) {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", os.Getppid()))
	arguments := strings.Split(string(commandLine), "\x00")[1:]
	index := slices.IndexFunc(arguments, func(argument string) bool { return !strings.HasPrefix(argument, "-") })
	if index < 0 {
		return false
	}
	command := arguments[index]
	if command == "refresh" || command == "destroy" {
		return true
	}
	// Terraform inserts this variable before the arguments, and the last occurrence of a flag decides.
	for _, argument := range slices.Concat(strings.Fields(os.Getenv("TF_CLI_ARGS_"+command)), arguments[index+1:]) {
		if name, value, hasValue := strings.Cut(argument, "="); name == "-destroy" || name == "--destroy" {
			isDiscarded, _ = strconv.ParseBool(value)
			isDiscarded = isDiscarded || !hasValue
		}
	}
	return isDiscarded
}
