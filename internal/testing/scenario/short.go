package scenario

import (
	"flag"
	"regexp"
	"strings"
	"testing"
)

// RunTests is the TestMain of a package of scenarios. With -short and without -run, it runs only the
// tests and subtests in shortTestNames, because the race detector slows a bubble over tenfold.
func RunTests(m *testing.M, shortTestNames ...string) {
	flag.Parse()
	if runFlag := flag.Lookup("test.run").Value; testing.Short() && runFlag.String() == "" {
		var patterns []string
		for _, name := range shortTestNames {
			patterns = append(patterns, "^"+strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^")+"$")
		}
		// Setting a string flag cannot fail.
		_ = runFlag.Set(strings.Join(patterns, "|"))
	}
	m.Run()
}
