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
	requireSuccess(t, "wait -t acme --port moved", `{"in_force": true}`)
	requireSuccess(t, creation+"10.0.0.30 unrelated", `{"in_force": true}`)

	requireSuccess(t, "port delete moved -t acme", "{}")
	for _, address := range []string{"10.0.0.10", "10.0.0.11", "10.0.0.12"} {
		runCommand(t, creation+address+" new-"+address+" --timeout 1s -o json", "").
			requireFields(t, ExitHostsPending, `{"in_force": false}`)
	}

	t.Log("no port that could send to a former owner is on a pending host")
	requireSuccess(t, "port delete sender -t acme", "{}")
	requireSuccess(t, "port delete updated -t acme", "{}")
	requireSuccess(t, "wait -t acme --port new-10.0.0.10,new-10.0.0.11,new-10.0.0.12", `{"in_force": true}`)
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
