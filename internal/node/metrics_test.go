package node_test

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
)

func TestEveryMetricOfTheAlertRulesExists(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/prometheus-alerts.yml")
	requireNoError(t, err)
	address := startNode(t, nil).GetAddress()
	initCluster(t, quire.Config{Endpoints: []string{address}})
	_, exposition := sendRequest(t, http.DefaultClient, "http://"+address+"/metrics", "", nil)

	nodeRules, _, _ := strings.Cut(string(rules), "- name: quire-backup")
	withoutComments := regexp.MustCompile(`(?m)^\s*#.*$`).ReplaceAllString(nodeRules, "")
	selectors := regexp.MustCompile(`((?:quire|process)_\w+)(?:\{(\w+="\w+")\})?`).FindAllStringSubmatch(withoutComments, -1)
	if len(selectors) == 0 {
		t.Fatal("the rules name no metric")
	}
	for _, selector := range selectors {
		if !regexp.MustCompile(`(?m)^` + selector[1] + `\b.*` + selector[2]).MatchString(exposition) {
			t.Errorf("the node has no series that matches %s", selector[0])
		}
	}
	for _, expected := range []string{
		"quire_node_is_leader 1", `quire_cluster_nodes{state="up"} 1`, "quire_node_logged_errors_total 0",
		`quire_cluster_node_lag_commits{node="1",role="voter"} 0`, `quire_cluster_node_lag_commits{node="1",role="shard"} 0`,
	} {
		if !strings.Contains(exposition, "\n"+expected+"\n") {
			t.Errorf("the metrics lack the line %q", expected)
		}
	}
}
