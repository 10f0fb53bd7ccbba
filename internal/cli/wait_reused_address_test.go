package cli

import "testing"

func TestWaitOfCreationCoversFormerOwnersOfItsAddresses(t *testing.T) {
	startCluster(t)
	for _, commandLine := range []string{
		"tenant create acme --subnet 10.0.0.0/24",
		"host enroll silent --underlay-address 127.0.0.1:9 --credentials " + t.TempDir() + "/silent",
		"port create sender -t acme --host silent",
		"port create deleted -t acme --host silent --address 10.0.0.10",
		"port create updated -t acme --host silent --address 10.0.0.11",
		"port create moved -t acme --host silent --address 10.0.0.12",
		"port delete deleted -t acme",
		"port update updated -t acme --address 10.0.0.21",
		"port move moved -t acme --host host-1",
	} {
		requireSuccess(t, commandLine, "{}")
	}
	const creation = "port create -t acme --host host-1 --wait --address "
	requirePending := func(commandLine string) {
		runCommand(t, commandLine+" --timeout 1s -o json", "").requireFields(t, ExitHostsPending, `{"in_force": false, "pending_hosts": ["silent"]}`)
	}
	requirePending("wait -t acme --port moved")
	requirePending("wait -t acme --port moved --return-if-unreachable")
	requireSuccess(t, creation+"10.0.0.30 unrelated", `{"in_force": true}`)

	requireSuccess(t, "port delete moved -t acme", "{}")
	for _, address := range []string{"10.0.0.10", "10.0.0.11", "10.0.0.12"} {
		requirePending(creation + address + " new-" + address)
	}

	t.Log("a host without ports of the tenant may still run both a sender and a former owner")
	requireSuccess(t, "port delete sender -t acme", "{}")
	requireSuccess(t, "port delete updated -t acme", "{}")
	requirePending("wait -t acme --port new-10.0.0.10")

	t.Log("a new subnet concerns the host only if the tenant may have routed its addresses")
	requireSuccess(t, "subnet create second -t acme --prefix 10.1.0.0/24", "{}")
	requireSuccess(t, creation+"10.1.0.10 second", `{"in_force": true}`)
	requireSuccess(t, "route create default -t acme --prefix 0.0.0.0/0 --next-hop unrelated", "{}")
	requirePending("wait -t acme --port unrelated")
	requireSuccess(t, "subnet create third -t acme --prefix 10.2.0.0/24", "{}")
	requirePending(creation + "10.2.0.10 third")
	requireSuccess(t, creation+"10.1.0.11 plain", `{"in_force": true}`)

	requireSuccess(t, "host fence silent --stopped", "{}")
	requireSuccess(t, "wait -t acme --port new-10.0.0.10,unrelated,third", `{"in_force": true}`)
}

func TestWaitOfCreationIgnoresAFencedFormerOwner(t *testing.T) {
	startCluster(t)
	for _, commandLine := range []string{
		"tenant create acme --subnet 10.0.0.0/24",
		"host enroll silent --underlay-address 127.0.0.1:9 --credentials " + t.TempDir() + "/silent",
		"port create old -t acme --host silent --address 10.0.0.10",
		"port update old -t acme --address 10.0.0.20",
		"host fence silent --stopped",
	} {
		requireSuccess(t, commandLine, "{}")
	}
	requireSuccess(t, "port create new -t acme --host host-1 --address 10.0.0.10 --wait --timeout 20s", `{"in_force": true}`)
}
