package query

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/index/generation"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawWrites(random *rand.Rand) map[string]string {
	writes := map[string]string{}
	for range 1 + random.IntN(60) {
		key := fmt.Sprintf("%s/%s%d.%s", drawElement(random, "a", "b", "c", "é"), drawElement(random, "", "x/", "x/y/"),
			random.IntN(20), drawElement(random, "md", "pdf"))
		var words []string
		for range random.IntN(5) {
			words = append(words, drawElement(random, "red", "green", "grey", "blue"))
		}
		writes[key] = drawElement(random, strings.Join(words, " "), strings.Join(words, " "), binaryBody, "")
	}
	return writes
}

func drawRequest(random *rand.Rand) *quirev1.SearchRequest {
	request := drawElement(random,
		newPrefixRequest(drawElement(random, "", "", "b/", "b/x/1", "d")),
		newPathRequest(drawElement(random, "**", "**/*.pdf", "b/**/1?.*", "{a,é}/*", "b/x/3.md", "**/none", "*/x/[2-4].md")),
		newTextRequest(drawElement(random, "red", "red OR blue", "gre* AND NOT blue", `"red green"`, "none")))
	request.Scope, request.Limit = drawElement(random, "", "", "", "a/", "b/", "b/x/"), drawElement[uint32](random, 0, 3, 17, 5000)
	return request
}

func TestAnswersEqualSourceScan(t *testing.T) { checkRandomSearches(t, 12, drawRequest) }

func TestFilteredAndSortedAnswersEqualSourceScan(t *testing.T) {
	checkRandomSearches(t, 9, func(random *rand.Rand) *quirev1.SearchRequest {
		request := drawRequest(random)
		request.Filter, request.Order = drawFilter(random), quirev1.SearchOrder(random.IntN(3))
		return request
	})
}

// checkRandomSearches advances the partitions at different versions, also between the pages of an answer.
func checkRandomSearches(t *testing.T, seedCount uint64, drawRequest func(*rand.Rand) *quirev1.SearchRequest) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				f := newFixture(t, [][]string{{}, {"b/x/"}, {"a/x", "b/", "b/x/3.md", "c0", "d"}}[seed%3]...)
				advanceRandomPartition := func() {
					partition := drawElement(random, f.partitions...)
					_, through := partition.set.GetInterval()
					f.advancePartition(partition, through+random.Uint64N(f.getVersion()-through+1))
				}
				for range 12 {
					f.advanceAllPartitions()
					for range 5 {
						f.commitWrites(drawWrites(random))
						advanceRandomPartition()
					}
					for range 4 {
						request := drawRequest(random)
						p, _ := newPlan(request)
						expectedVersion := f.getVersion()
						for _, partition := range f.partitions {
							if _, through := partition.set.GetInterval(); partition.keyRange.Overlaps(p.keyRange) {
								expectedVersion = min(expectedVersion, through)
							}
						}
						if version := f.checkAllPages(request, advanceRandomPartition); version != expectedVersion {
							t.Fatalf("{%v} has version %d; the newest common version is %d", request, version, expectedVersion)
						}
					}
				}
			})
		})
	}
}

func TestEveryPageRenewsEveryLease(t *testing.T) {
	for _, request := range []*quirev1.SearchRequest{newPrefixRequest(""), newPathRequest("**/*.md"), newTextRequest("red")} {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 0))
			f := newFixture(t, "b", "c")
			for range 10 {
				f.commitWrites(drawWrites(random))
			}
			f.advanceAllPartitions()
			request.Limit = 4
			f.checkAllPages(request, func() {
				f.commitWrites(drawWrites(random))
				f.advanceAllPartitions()
				time.Sleep(generation.LeaseDuration - time.Second)
			})
		})
	}
}

func TestPageLargerThanSpeculativeHits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "0010", "4000")
		writes := map[string]string{}
		for index := range 6000 {
			writes[fmt.Sprintf("%04d", index)] = "red"
		}
		f.commitWrites(writes)
		f.advanceAllPartitions()
		for _, request := range []*quirev1.SearchRequest{newPrefixRequest(""), newPathRequest("*"), newTextRequest("red")} {
			request.Limit = 2500
			f.checkAllPages(request, func() {})
		}
	})
}
