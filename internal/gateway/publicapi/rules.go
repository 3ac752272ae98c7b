package publicapi

import (
	"cmp"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// rule states which tokens may call a method. Root may call every method.
type rule struct {
	rights auth.Rights
	// confineRequest refuses or narrows a request that reaches beyond the token's prefix. It is nil
	// if requests name no key.
	confineRequest func(scope, any) error
	// mayWait marks a call that can wait for long, and that a revocation must therefore end.
	mayWait bool
}

// rules has an entry for every method, by name. Only root may call a method without one.
//
// Transaction ids, pin ids, parts and upload handles need no check here: the gateway hashes or signs
// them together with the principal's name.
var rules = map[string]rule{
	api.GetEndpoints.GetName(): {},

	api.Read.GetName():          {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineRead)},
	api.ReadBody.GetName():      {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineReadBody)},
	api.PinSnapshot.GetName():   {rights: auth.RightRead, confineRequest: adaptCheck(scope.confinePin)},
	api.UnpinSnapshot.GetName(): {rights: auth.RightRead},
	api.Search.GetName():        {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineSearch), mayWait: true},
	api.Watch.GetName():         {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineWatch), mayWait: true},

	api.ConfirmSnapshot.GetName(): {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineConfirmation)},
	api.LocateShards.GetName():    {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineLocation)},
	api.ResolveVersions.GetName(): {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineResolution)},

	api.UploadPart.GetName():     {rights: auth.RightWrite},
	api.FinishUpload.GetName():   {rights: auth.RightWrite},
	api.RenewUpload.GetName():    {rights: auth.RightWrite},
	api.Commit.GetName():         {rights: auth.RightWrite, confineRequest: adaptCheck(scope.confineCommit)},
	api.TakeTurn.GetName():       {rights: auth.RightWrite, confineRequest: adaptCheck(scope.confineTurn), mayWait: true},
	api.EndTurn.GetName():        {rights: auth.RightWrite},
	api.GetOutcome.GetName():     {rights: auth.RightWrite},
	api.BeginHistory.GetName():   {rights: auth.RightRead | auth.RightWrite, confineRequest: scope.refuseRequest},
	api.ResolveOutcome.GetName(): {rights: auth.RightWrite},

	// The pages have the outcomes of all principals.
	api.ExportHistory.GetName():  {rights: auth.RightRead, confineRequest: scope.refuseRequest},
	api.ImportHistory.GetName():  {rights: auth.RightRead | auth.RightWrite, confineRequest: scope.refuseRequest},
	api.ExportOutcomes.GetName(): {rights: auth.RightRead, confineRequest: scope.refuseRequest},
	api.ImportOutcomes.GetName(): {rights: auth.RightRead | auth.RightWrite, confineRequest: scope.refuseRequest},

	// A hold delays the sweeps of all keys.
	api.SetHold.GetName():           {rights: auth.RightRead, confineRequest: scope.refuseRequest},
	api.GetBodyReferences.GetName(): {rights: auth.RightRead, confineRequest: scope.refuseRequest},
	api.ReadChunks.GetName():        {rights: auth.RightRead, confineRequest: scope.refuseRequest},

	api.GetRestoreFence.GetName(): {rights: auth.RightRead, confineRequest: scope.refuseRequest},
	api.SetRestoreFence.GetName(): {rights: auth.RightRead | auth.RightWrite, confineRequest: scope.refuseRequest},

	api.ListRepeatedTimes.GetName(): {rights: auth.RightRead, confineRequest: scope.refuseRequest},

	api.ResolveTime.GetName():  {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineTime)},
	api.ListVersions.GetName(): {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineVersions)},
	api.ScanVersions.GetName(): {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineVersionScan)},
	api.ListChanges.GetName():  {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineChanges)},
	api.ListWrites.GetName():   {rights: auth.RightRead, confineRequest: adaptCheck(scope.confineWrites)},
	api.SetRetention.GetName(): {rights: auth.RightAdmin},
	api.PurgeHistory.GetName(): {rights: auth.RightAdmin},

	api.GetErasureStatus.GetName(): {rights: auth.RightStatus},
	// Backend.listRetentions checks the rights.
	api.ListRetentions.GetName(): {confineRequest: adaptCheck(scope.confineRetentions)},

	api.GetUsage.GetName():  {rights: auth.RightRead, confineRequest: scope.confineUsage},
	api.ListUsage.GetName(): {rights: auth.RightRead, confineRequest: scope.confineUsage},
	api.SetQuota.GetName():  {rights: auth.RightAdmin},
	// Backend.listQuotas checks the rights.
	api.ListQuotas.GetName(): {confineRequest: adaptCheck(scope.confineQuotas)},

	api.GetClusterStatus.GetName(): {rights: auth.RightStatus},
	api.GetIndexStatus.GetName():   {rights: auth.RightStatus},
	api.GetStatistics.GetName():    {rights: auth.RightStatus},

	api.ListAdminActions.GetName(): {rights: auth.RightAdmin},
	api.DropIndexes.GetName():      {rights: auth.RightAdmin},
	api.RebuildIndexes.GetName():   {rights: auth.RightAdmin},
	api.ConfigureCluster.GetName(): {rights: auth.RightAdmin},
	api.FinalizeUpgrade.GetName():  {rights: auth.RightAdmin},
	api.DrainNode.GetName():        {rights: auth.RightAdmin},

	api.InitCluster.GetName():    {rights: auth.RightRoot},
	api.RemoveNode.GetName():     {rights: auth.RightRoot},
	api.RecoverCluster.GetName(): {rights: auth.RightRoot},
	api.ResumeCluster.GetName():  {rights: auth.RightRoot},
	api.CreateToken.GetName():    {rights: auth.RightRoot},
	api.ListTokens.GetName():     {rights: auth.RightRoot},
	api.RotateKey.GetName():      {rights: auth.RightRoot},
	api.LookupToken.GetName():    {rights: auth.RightRoot},
	api.RevokeToken.GetName():    {rights: auth.RightRoot},
	api.ConfirmTokens.GetName():  {rights: auth.RightRoot},
}

func getRule(methodName string) rule {
	if found, isDefined := rules[methodName]; isDefined {
		return found
	}
	return rule{rights: auth.RightRoot}
}

// authorizeRequest returns PermissionDenied unless principal may send request, which it may narrow.
func (r rule) authorizeRequest(principal auth.Principal, request any) error {
	if err := principal.CheckRights(r.rights); err != nil || principal.Prefix == "" || r.confineRequest == nil {
		return err
	}
	return r.confineRequest(scope(principal.Prefix), request)
}

func adaptCheck[Request any](check func(scope, *Request) error) func(scope, any) error {
	return func(s scope, request any) error { return check(s, request.(*Request)) }
}

// scope is the non-empty prefix of a token. It also covers its hidden prefix.
type scope string

// getHiddenPrefix returns s itself if it starts with "/". Those hidden keys are in no S3 bucket, and
// hold records about the keys of all tokens.
func (s scope) getHiddenPrefix() string {
	if strings.HasPrefix(string(s), "/") {
		return string(s)
	}
	return keyspace.HiddenPrefix + string(s)
}

// checkKey accepts a key in the scope, and a prefix all of whose keys are.
func (s scope) checkKey(parameter, key string) error {
	if strings.HasPrefix(key, string(s)) || strings.HasPrefix(key, s.getHiddenPrefix()) {
		return nil
	}
	if bucketPrefix, isVersioning := keyspace.ParseVersioningRuleKey(key); isVersioning && strings.HasPrefix(bucketPrefix, string(s)) {
		return nil
	}
	return errcode.New(errcode.PermissionDenied, "%s %.200q is outside the token's prefix %q", parameter, key, s)
}

// narrowPrefix replaces a prefix that contains the scope by the scope.
func (s scope) narrowPrefix(parameter string, prefix *string) error {
	if strings.HasPrefix(string(s), *prefix) {
		*prefix = string(s)
	}
	return s.checkKey(parameter, *prefix)
}

func (s scope) refuseRequest(any) error {
	return errcode.New(errcode.PermissionDenied, "the method needs a token without a prefix, and this one has the prefix %q", s)
}

func (s scope) confineRead(request *quirev1.ReadRequest) error {
	for _, get := range request.Gets {
		if err := s.checkKey("key", get.GetKey()); err != nil {
			return err
		}
	}
	for _, list := range request.Lists {
		if err := s.checkKey("listing prefix", list.GetPrefix()); err != nil {
			return err
		}
	}
	return nil
}

func (s scope) confineReadBody(request *quirev1.ReadBodyRequest) error {
	if request.Key == "" && len(request.UploadHandle) > 0 {
		return nil
	}
	return s.checkKey("key", request.Key)
}

func (s scope) confinePin(request *quirev1.PinSnapshotRequest) error {
	return s.narrowPrefix("pin prefix", &request.Prefix)
}

func (s scope) confineTurn(request *quirev1.TakeTurnRequest) error {
	for index := range request.Prefixes {
		if err := s.narrowPrefix("turn prefix", &request.Prefixes[index]); err != nil {
			return err
		}
	}
	if request.Name == "" && len(request.Prefixes) > 0 {
		return nil
	}
	return s.narrowPrefix("turn name", &request.Name)
}

func (s scope) confineLocation(request *quirev1.LocateShardsRequest) error {
	return s.narrowPrefix("prefix", &request.Prefix)
}

func (s scope) confineConfirmation(request *quirev1.ConfirmSnapshotRequest) error {
	for _, key := range request.Keys {
		if err := s.checkKey("key", key); err != nil {
			return err
		}
	}
	return nil
}

// confineResolution checks the folders of the keys, since their versions would reveal writes outside the scope.
func (s scope) confineResolution(request *quirev1.ResolveVersionsRequest) error {
	for _, key := range request.Keys {
		if err := s.checkKey("folder", keyspace.GetFolder(key)); err != nil {
			return err
		}
	}
	return nil
}

func (s scope) confineWatch(request *quirev1.WatchRequest) error {
	return s.checkKey("watch prefix", request.Prefix)
}

// confineSearch narrows the request's scope, which bounds its hits, its totals, its ranking
// statistics and the page tokens that it accepts.
func (s scope) confineSearch(request *quirev1.SearchRequest) error {
	queryPrefix := request.GetPrefix()
	return cmp.Or(s.narrowPrefix("search prefix", &queryPrefix), s.narrowPrefix("search scope", &request.Scope))
}

func (s scope) confineCommit(request *quirev1.CommitRequest) error {
	for _, dependency := range request.Reads {
		if err := s.checkDependency(dependency); err != nil {
			return err
		}
	}
	for _, write := range request.Writes {
		if err := s.checkWrite(write); err != nil {
			return err
		}
	}
	return nil
}

// checkDependency keeps a conflict from revealing a write outside the scope.
func (s scope) checkDependency(dependency *quirev1.ReadDependency) error {
	switch target := dependency.GetTarget().(type) {
	case *quirev1.ReadDependency_Key:
		return s.checkKey("read key", target.Key)
	case *quirev1.ReadDependency_Witness:
		return s.checkKey("read witness", target.Witness)
	case *quirev1.ReadDependency_Prefix:
		return s.checkKey("read prefix", target.Prefix)
	case *quirev1.ReadDependency_Listing:
		return s.checkKey("read listing", target.Listing)
	case *quirev1.ReadDependency_Range:
		readRange := keyspace.Range{Start: string(target.Range.GetStart()), End: string(target.Range.GetEnd())}
		if !keyspace.NewPrefixRange(string(s)).Covers(readRange) && !keyspace.NewPrefixRange(s.getHiddenPrefix()).Covers(readRange) {
			return errcode.New(errcode.PermissionDenied, "read range [%.200q, %.200q) is outside the token's prefix %q", readRange.Start, readRange.End, s)
		}
		return nil
	default:
		return errcode.New(errcode.InvalidArgument, "a read has no target; expected key, prefix, range, listing or witness")
	}
}

func (s scope) checkWrite(write *quirev1.Write) error {
	switch operation := write.GetOperation().(type) {
	case *quirev1.Write_Put:
		return s.checkKey("key", operation.Put.GetKey())
	case *quirev1.Write_Delete:
		return s.checkKey("key", operation.Delete.GetKey())
	case *quirev1.Write_Move:
		return s.checkTransfer(operation.Move)
	case *quirev1.Write_Copy:
		return s.checkTransfer(operation.Copy)
	default:
		return errcode.New(errcode.InvalidArgument, "a write has no operation; expected put, delete, move or copy")
	}
}

func (s scope) checkTransfer(transfer *quirev1.Transfer) error {
	return cmp.Or(s.checkKey("source", transfer.GetFrom()), s.checkKey("destination", transfer.GetTo()))
}
