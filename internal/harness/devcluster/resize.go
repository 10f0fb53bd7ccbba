package devcluster

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// AddController adds a controller to the running cluster, and returns its name once it is ready.
// Shards move to it afterwards.
func (c *Cluster) AddController(ctx context.Context) (string, error) {
	added := c.PlanController()
	specification := added.Name + "=" + added.Address.String()
	existing := c.ListByRole(inventory.Controller)[0]
	err := c.runCommand(ctx, "cluster", "add", specification, "--from", existing.Name, "--credentials", added.Name)
	if err != nil {
		return "", err
	}
	c.Processes = append(slices.Clip(c.Processes), added)
	if err := c.Save(c.Directory); err != nil {
		return "", err
	}
	if err := c.Start(added.Name); err != nil {
		return "", err
	}
	return added.Name, c.WaitUntilReady(ctx, added.Name)
}

// RemoveController moves a controller's shards to the others, stops it and removes it from the inventory.
func (c *Cluster) RemoveController(ctx context.Context, name string) error {
	if err := c.runCommand(ctx, "cluster", "remove", name); err != nil {
		return err
	}
	if err := c.Stop(name); err != nil {
		return err
	}
	isRemoved := func(process inventory.Process) bool { return process.Name == name }
	c.Processes = slices.DeleteFunc(slices.Clone(c.Processes), isRemoved)
	return c.Save(c.Directory)
}

func (c *Cluster) runCommand(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, c.Command[0], slices.Concat(c.Command[1:], arguments)...)
	command.Args = append(command.Args, "--config", c.GetClientConfigPath())
	command.Dir = c.Directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("fathom %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}
