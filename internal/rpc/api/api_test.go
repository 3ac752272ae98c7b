package api

import (
	"slices"
	"testing"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestEveryRPCHasAMethod(t *testing.T) {
	actual := []string{
		Read.GetName(), ReadBody.GetName(), UploadPart.GetName(), FinishUpload.GetName(), RenewUpload.GetName(),
		Commit.GetName(), TakeTurn.GetName(), EndTurn.GetName(), ConfirmSnapshot.GetName(),
		GetOutcome.GetName(), ResolveOutcome.GetName(), PinSnapshot.GetName(), UnpinSnapshot.GetName(),
		InitCluster.GetName(), GetEndpoints.GetName(), GetClusterStatus.GetName(),
		ConfigureCluster.GetName(), FinalizeUpgrade.GetName(), RotateKey.GetName(),
		DrainNode.GetName(), RemoveNode.GetName(), RecoverCluster.GetName(), ResumeCluster.GetName(), BeginHistory.GetName(),
		ExportOutcomes.GetName(), ImportOutcomes.GetName(), ListRepeatedTimes.GetName(), SetRestoreFence.GetName(), GetRestoreFence.GetName(),
	}
	var expected []string
	services := quirev1.File_proto_quire_v1_quire_proto.Services()
	for serviceIndex := range services.Len() {
		service := services.Get(serviceIndex)
		for methodIndex := range service.Methods().Len() {
			expected = append(expected, string(service.FullName())+"/"+string(service.Methods().Get(methodIndex).Name()))
		}
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("got methods %q, expected %q", actual, expected)
	}
}

func TestEverySearchRPCHasAMethod(t *testing.T) {
	actual := []string{Search.GetName(), Watch.GetName(), GetIndexStatus.GetName(), DropIndexes.GetName(), RebuildIndexes.GetName()}
	var expected []string
	service := quirev1.File_proto_quire_v1_search_proto.Services().Get(0)
	for index := range service.Methods().Len() {
		expected = append(expected, string(service.FullName())+"/"+string(service.Methods().Get(index).Name()))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("got methods %q, expected %q", actual, expected)
	}
}
