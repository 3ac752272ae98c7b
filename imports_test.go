package quire_test

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const modulePath = "github.com/palisade-docs/quire/"

// listDependencies maps each package of the module to its direct and indirect imports, without those
// of its tests. Paths inside the module are relative to it.
func listDependencies(t *testing.T) map[string][]string {
	command := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, "./...")
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	dependencies := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		// The standard library has internal packages too.
		paths := slices.DeleteFunc(strings.Fields(line), func(path string) bool { return strings.HasPrefix(path, "internal/") })
		for index, path := range paths {
			paths[index] = strings.TrimPrefix(path, modulePath)
		}
		dependencies[paths[0]] = paths[1:]
	}
	return dependencies
}

// compileTreePattern matches the packages that expression matches, and those below them.
func compileTreePattern(expression string) *regexp.Regexp {
	return regexp.MustCompile("^(" + expression + ")(/|$)")
}

func TestPromiseCheckImportsOnlyPublicPackages(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "list", "-f", `{{join .Imports " "}}`, "./internal/testing/promisecheck")
	command.Env, command.Stderr = append(command.Environ(), "GOOS=linux"), t.Output()
	if output, err := command.Output(); err != nil || strings.Contains(string(output), modulePath+"internal") {
		t.Errorf("the imports are %s, with error %v; expected no internal package", output, err)
	}
}

func TestImportRules(t *testing.T) {
	const dataPackages = "internal/(base|data|ordering|rpc|storage)"
	dependencies := listDependencies(t)
	for _, rule := range []struct{ description, importers, forbidden string }{
		{"data packages are independent of their callers", dataPackages + "|internal/index", "internal/(gateway|cluster/controller|node|tools)"},
		{"the commit path is independent of the indexes", dataPackages + "|internal/gateway", "internal/index"},
		{"the Go client links only the API of OpenTelemetry", "github.com/palisade-docs/quire", "go.opentelemetry.io/otel/(sdk|exporters)|google.golang.org/grpc"},
		{"the history checker shares no code with the system", "internal/testing/history", "internal|proto"},
		{
			"the release binary has no test support", "cmd/quire",
			"testing|pgregory.net/rapid|internal/(testing|tools/workload)|internal/.*test",
		},
	} {
		importers, forbidden := compileTreePattern(rule.importers), compileTreePattern(rule.forbidden)
		importerCount := 0
		for path, imports := range dependencies {
			// Test support may import anything.
			if !importers.MatchString(path) || strings.HasSuffix(path, "test") {
				continue
			}
			importerCount++
			if index := slices.IndexFunc(imports, forbidden.MatchString); index >= 0 {
				t.Errorf("%s depends on %s, against the rule that %s", path, imports[index], rule.description)
			}
		}
		if importerCount == 0 {
			t.Errorf("no package matches %q", rule.importers)
		}
	}
}
