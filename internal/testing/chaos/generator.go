package chaos

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/palisade-docs/quire/internal/testing/history"
)

const (
	// folderCount folders are spread evenly over the two-letter prefixes, as the initial shards are.
	// With an empty Options.Prefix, each of up to folderCount shards has one.
	folderCount = 32
	letterCount = 26
	// Half of all choices go to one of hotFolderCount folders.
	hotFolderCount = 3
	// Subfolders have few names, so that they often appear and vanish.
	fileNameCount          = 8
	subfolderFileNameCount = 2
	// maxTextBytes bounds the text bodies, whose terms are in the history.
	maxTextBytes = 16 << 10
	// A few bodies are written again and again, as text and as other objects.
	recurringBodyCount = 8
)

// subfolders is closed under the transfers of choosePrefixPair, up to "s1/s0/", which bounds the key space.
var subfolders = [...]string{"s0/", "s1/", "s0/s0/"}

// generator draws keys, queries and writes. It is not safe for concurrent use.
type generator struct {
	*rand.Rand
	source *rand.ChaCha8
	prefix string
}

func newGenerator(seed, stream uint64, prefix string) *generator {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], stream)
	source := rand.NewChaCha8(key)
	return &generator{Rand: rand.New(source), source: source, prefix: prefix}
}

func (g *generator) drawPercent(percent int) bool { return g.IntN(100) < percent }

// chooseFolderName returns the path of a folder without its final "/".
func (g *generator) chooseFolderName() string {
	index := g.IntN(folderCount)
	if g.drawPercent(50) {
		index = g.IntN(hotFolderCount) * folderCount / hotFolderCount
	}
	position := index * letterCount * letterCount / folderCount
	return g.prefix + string([]byte{'a' + byte(position/letterCount), 'a' + byte(position%letterCount)})
}

func getManifestKey(folderName string) string { return folderName + ".manifest" }

func (g *generator) chooseKey() string {
	folderName := g.chooseFolderName()
	switch draw := g.IntN(100); {
	case draw < 4:
		return folderName // Some of these are the first key of a shard.
	case draw < 8:
		return getManifestKey(folderName)
	case draw < 40:
		return fmt.Sprintf("%s/%sn%d", folderName, subfolders[g.IntN(len(subfolders))], g.IntN(subfolderFileNameCount))
	default:
		return fmt.Sprintf("%s/n%d", folderName, g.IntN(fileNameCount))
	}
}

// chooseListingPrefix returns a prefix of any depth. The two shortest span shards.
func (g *generator) chooseListingPrefix() string {
	folderName := g.chooseFolderName()
	switch draw := g.IntN(100); {
	case draw < 10:
		return g.prefix
	case draw < 20:
		return folderName[:len(folderName)-1]
	case draw < 35:
		return folderName + "/" + subfolders[g.IntN(len(subfolders))]
	case draw < 40:
		return folderName + "/s"
	default:
		return folderName + "/"
	}
}

func (g *generator) chooseListing() history.Query {
	query := history.Query{Key: g.chooseListingPrefix(), IsListing: true, IsRecursive: g.drawPercent(40)}
	if g.drawPercent(40) || query.Key == g.prefix && g.drawPercent(90) {
		query.Limit = 1 + g.IntN(12)
		if query.Key == g.prefix {
			query.StartKey = g.chooseKey()
		} else if g.drawPercent(30) {
			query.StartKey = query.Key + []string{"n3", "s0/", "s0/n1", "s1"}[g.IntN(4)]
		}
	}
	return query
}

// chooseQueries returns the queries of one call of Client.Read.
func (g *generator) chooseQueries() []history.Query {
	if g.drawPercent(50) {
		return []history.Query{g.chooseListing()}
	}
	queries := make([]history.Query, 1+g.IntN(4))
	for index := range queries {
		if g.drawPercent(15) {
			queries[index] = history.Query{Key: g.chooseFolderName() + "/", IsListing: true}
		} else {
			queries[index] = history.Query{Key: g.chooseKey(), WithBody: g.drawPercent(70)}
		}
	}
	return queries
}

func (g *generator) generatePut(key string, size int) Write {
	var put Write
	switch draw := g.IntN(100); {
	case size > maxTextBytes || draw < 25:
		body := make([]byte, size)
		_, _ = g.source.Read(body)
		put = NewPut(key, body)
	case draw < 35:
		number := g.IntN(recurringBodyCount)
		if put = newGenerator(0, uint64(number), "").generateTextPut(key, 10<<number); draw < 28 {
			put = NewPut(key, put.body)
		}
	default:
		put = g.generateTextPut(key, size)
	}
	if g.drawPercent(25) {
		put.Tag = fmt.Sprint(g.IntN(1000))
	}
	return put
}

// choosePut returns a put whose body is empty, always inline, or by reference unless its key was read.
func (g *generator) choosePut(key string) Write {
	sizes := [...]int{0, 1 + g.IntN(64), 65 + g.IntN(500), 1000 + g.IntN(2000)}
	return g.generatePut(key, sizes[g.IntN(len(sizes))])
}

// choosePrefixPair returns the source and destination of a recursive transfer.
func (g *generator) choosePrefixPair() (source, destination string) {
	folder, otherFolder := g.chooseFolderName()+"/", g.chooseFolderName()+"/"
	switch g.IntN(4) {
	case 0:
		return folder, otherFolder
	case 1:
		return folder + "s0/", folder // The destinations overlap the sources.
	case 2:
		return folder + "s0/", otherFolder + "s1/"
	default:
		return folder + "s1/", otherFolder + "s0/"
	}
}

// chooseWrite returns any write. A few have the same source and destination, which is invalid.
func (g *generator) chooseWrite() Write {
	transferKind := []history.WriteKind{history.WriteMove, history.WriteCopy}[g.IntN(2)]
	write := history.Write{Kind: history.WriteDelete, Key: g.chooseKey()}
	switch draw := g.IntN(100); {
	case draw < 55:
		return g.choosePut(write.Key)
	case draw < 70:
	case draw < 76:
		write.Key, _ = g.choosePrefixPair()
		write.IsRecursive = true
	case draw < 90:
		write.Kind, write.Destination, write.IsOverwrite = transferKind, g.chooseKey(), g.drawPercent(60)
	default:
		write.Kind, write.IsRecursive, write.IsOverwrite = transferKind, true, g.drawPercent(60)
		write.Key, write.Destination = g.choosePrefixPair()
	}
	return Write{Write: write}
}

// chooseWrites returns the writes of one transaction. Some transfer the result of an earlier one.
func (g *generator) chooseWrites() []Write {
	writes := make([]Write, 1+g.IntN(4))
	for index := range writes {
		writes[index] = g.chooseWrite()
		if next := &writes[index]; index > 0 && next.Destination != "" && !next.IsRecursive && writes[index-1].Kind == history.WritePut && g.drawPercent(50) {
			next.Key = writes[index-1].Key
		}
	}
	return writes
}
