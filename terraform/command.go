package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
)

// getCommand returns the subcommand of the Terraform process, or "destroy" if it has the flag -destroy. The plugin
// protocol has neither. The result is "" without /proc.
var getCommand = sync.OnceValue(func() string {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", os.Getppid()))
	arguments := strings.Split(string(commandLine), "\x00")[1:]
	index := slices.IndexFunc(arguments, func(argument string) bool { return !strings.HasPrefix(argument, "-") })
	if index < 0 {
		return ""
	}
	command := arguments[index]
	arguments = slices.Concat(arguments, strings.Fields(os.Getenv("TF_CLI_ARGS")), strings.Fields(os.Getenv("TF_CLI_ARGS_"+command)))
	for _, flag := range []string{"-destroy", "--destroy", "-destroy=true"} {
		if slices.Contains(arguments, flag) {
			return "destroy"
		}
	}
	return command
})
