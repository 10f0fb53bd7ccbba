package cli

import "testing"

func TestApplyRecordSurvivesANewCA(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	startCluster(t)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, "port create db -t acme --tag web", "{}")
	file := exportFile(t, "acme")
	file.applyEdit("[web]", "[admin]").requireFields(t, 0, "{}")
	requireSuccess(t, "certificate ca add", "{}")
	file.applyEdit("[admin]", "[web]").requireFields(t, 0, "{}")
	requireSuccess(t, "port get db -t acme", `{"tags": ["web"]}`)
}
