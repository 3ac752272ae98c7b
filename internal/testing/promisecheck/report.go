//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const maxExamplesPerRule = 5

func printCounts(records []*Record) {
	counts := map[string]map[string]int{}
	for _, record := range records {
		name := record.Kind
		if record.Kind == kindFault || record.Status == "" {
			continue
		} else if record.Kind != kindSearch {
			name += "/" + record.Label
		}
		if counts[name] == nil {
			counts[name] = map[string]int{}
		}
		counts[name][strings.TrimSuffix(record.Status+"."+record.Code, ".")]++
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("count %-28s %s\n", name, strings.Trim(fmt.Sprint(counts[name])[3:], "[]"))
	}
}

// printStalls prints, for each fault type, the longest interval without an acknowledged commit that
// overlaps a fault, and the longest time from the end of a fault to a healthy status.
func printStalls(records []*Record) {
	var commitTimes []time.Duration
	for _, record := range records {
		if record.Kind == kindTransaction && record.Status == statusCommitted {
			commitTimes = append(commitTimes, record.End)
		}
	}
	slices.Sort(commitTimes)
	counts, stalls, recoveryTimes := map[string]int{}, map[string]time.Duration{}, map[string]time.Duration{}
	for _, fault := range records {
		if fault.Kind != kindFault {
			continue
		}
		counts[fault.Label]++
		recoveryTimes[fault.Label] = max(recoveryTimes[fault.Label], fault.End-fault.CommitStart)
		index, _ := slices.BinarySearch(commitTimes, fault.Start)
		for index = max(index, 1); index < len(commitTimes) && commitTimes[index-1] < fault.End; index++ {
			stalls[fault.Label] = max(stalls[fault.Label], commitTimes[index]-commitTimes[index-1])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("fault %-20s count %d max_stall %.2f s max_recovery %.1f s\n", name, counts[name], stalls[name].Seconds(), recoveryTimes[name].Seconds())
	}
}

// reportHistory checks records, prints the result and reports whether there is no violation.
func reportHistory(records []*Record) bool {
	result := checkHistory(records)
	printCounts(records)
	printStalls(records)
	result.printCoverage()
	var ruleCounts []string
	for _, rule := range slices.Sorted(maps.Keys(result.violations)) {
		messages := result.violations[rule]
		ruleCounts = append(ruleCounts, fmt.Sprintf("%s:%d", rule, len(messages)))
		fmt.Printf("VIOLATION %s: %d\n", rule, len(messages))
		for _, message := range messages[:min(len(messages), maxExamplesPerRule)] {
			fmt.Println("   ", message)
		}
	}
	if len(ruleCounts) > 0 {
		fmt.Println("rules:", strings.Join(ruleCounts, " "))
	}
	if messages := result.violations["unresolved"]; len(messages) > 0 {
		fmt.Printf("the model may lack the commits of %d unresolved transactions, which also violates other rules; the first is %s\n", len(messages), messages[0])
	}
	fmt.Printf("result: %d records, %d commits, %d unexplained aborts, %d violated rules\n", len(records), len(result.commits), result.unexplainedAbortCount, len(result.violations))
	return len(result.violations) == 0
}
