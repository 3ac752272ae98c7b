package gateway

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// removeInheritedPromotions removes keyspace.S3PromotionName from each of mutations that is a new S3 version, and has it
// only because its metadata is that of another object. A restore keeps the ids of its versions.
func removeInheritedPromotions(request *quirev1.CommitRequest, mutations []object.Mutation) (err error) {
	var promotedKeys []string
	for _, write := range request.Writes {
		if copied := write.GetCopy(); copied.GetSourceVersion() != 0 && copied.From == copied.To && copied.Attributes != nil {
			promotedKeys = append(promotedKeys, copied.To)
		}
	}
	slices.Sort(promotedKeys)
	for index := 0; index < len(mutations) && err == nil && !request.IgnoresRestore; index++ {
		if _, isPromoted := slices.BinarySearch(promotedKeys, mutations[index].Key); !isPromoted {
			mutations[index].Descriptor, err = object.RemoveMetadata(mutations[index].Descriptor, keyspace.S3PromotionName)
		}
	}
	return err
}
