package device

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
)

// dropProgramName identifies the drop program to later runs of the agent.
const dropProgramName = "fathom_isolate"

// canAttachPrograms reports whether the kernel has tcx (Linux 6.6), and lets this process load a program and open it
// by its ID (CAP_SYS_ADMIN).
var canAttachPrograms = sync.OnceValue(func() bool {
	const loopbackIndex = 1
	program, id, err := loadDropProgram()
	if err != nil {
		return false
	}
	defer program.Close()
	_, err = listIngressPrograms(loopbackIndex)
	return err == nil && isDropProgram(id)
})

func loadDropProgram() (*ebpf.Program, ebpf.ProgramID, error) {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name:         dropProgramName,
		Type:         ebpf.SchedCLS,
		Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, int32(netlink.TC_ACT_SHOT)), asm.Return()},
	})
	if err != nil {
		return nil, 0, fmt.Errorf("load tcx program: %w", err)
	}
	info, err := program.Info()
	if err != nil {
		return nil, 0, errors.Join(fmt.Errorf("inspect tcx program: %w", err), program.Close())
	}
	id, _ := info.ID() // Every kernel with tcx has program IDs.
	return program, id, nil
}

// prependDropProgram attaches a new copy of the program ahead of all others. The kernel refuses to attach one copy
// twice, and moving it would leave the device without any for a moment. The attachment uses no BPF link, which would
// end with the process.
func prependDropProgram(linkIndex int) (ebpf.ProgramID, error) {
	program, id, err := loadDropProgram()
	if err != nil {
		return 0, err
	}
	defer program.Close()
	return id, link.RawAttachProgram(link.RawAttachProgramOptions{
		Target: linkIndex, Program: program, Attach: ebpf.AttachTCXIngress, Anchor: link.Head(),
	})
}

// listIngressPrograms returns the tcx programs of a device in the order in which they run.
func listIngressPrograms(linkIndex int) (ids []ebpf.ProgramID, err error) {
	result, err := link.QueryPrograms(link.QueryOptions{Target: linkIndex, Attach: ebpf.AttachTCXIngress})
	if err != nil {
		return nil, err
	}
	for _, program := range result.Programs {
		ids = append(ids, program.ID)
	}
	return ids, nil
}

// openDropProgram returns nil if id is another program, or no longer exists.
func openDropProgram(id ebpf.ProgramID) *ebpf.Program {
	program, err := ebpf.NewProgramFromID(id)
	if err != nil {
		return nil
	}
	if info, err := program.Info(); err != nil || info.Name != dropProgramName {
		program.Close()
		return nil
	}
	return program
}

func isDropProgram(id ebpf.ProgramID) bool {
	program := openDropProgram(id)
	return program != nil && program.Close() == nil
}

// detachDropPrograms detaches the drop programs among ids, and leaves those of other tools.
func detachDropPrograms(linkIndex int, ids []ebpf.ProgramID) (err error) {
	for _, id := range ids {
		if program := openDropProgram(id); program != nil {
			options := link.RawDetachProgramOptions{Target: linkIndex, Program: program, Attach: ebpf.AttachTCXIngress}
			err = errors.Join(err, link.RawDetachProgram(options), program.Close())
		}
	}
	return err
}
