// Command fathom-cni is a CNI plugin that gives a container a port in a Fathom tenant network.
package main

import (
	"github.com/containernetworking/cni/pkg/skel"
	"github.com/containernetworking/cni/pkg/version"
)

func main() {
	skel.PluginMainFuncs(skel.CNIFuncs{
		Add:    newHandler((*plugin).addContainer),
		Del:    newHandler((*plugin).deleteContainer),
		Check:  newHandler((*plugin).checkContainer),
		GC:     newHandler((*plugin).collectGarbage),
		Status: newHandler((*plugin).checkReadiness),
	}, version.PluginSupports("0.3.0", "0.3.1", "0.4.0", "1.0.0", "1.1.0"), "Fathom CNI plugin")
}
