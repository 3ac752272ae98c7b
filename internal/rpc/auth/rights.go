package auth

import (
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// Rights is a set of permissions. The bit values are stored in the cluster map.
type Rights uint32

// The rights. docs/security.md lists the calls that each one allows.
const (
	RightRead Rights = 1 << iota
	RightWrite
	RightStatus
	RightMetrics
	RightPprof
	RightAdmin
	// RightRoot cannot be granted to a token, so no token can create a more powerful one.
	RightRoot Rights = 1 << 31
)

// rightNames has the name of each grantable right at the index of its bit.
var rightNames = [...]string{"read", "write", "status", "metrics", "pprof", "admin"}

// ParseRights returns the rights of a token that is limited to prefix, or InvalidArgument.
func ParseRights(names []string, prefix string) (Rights, error) {
	var rights Rights
	for _, name := range names {
		index := slices.Index(rightNames[:], name)
		if index < 0 {
			return 0, errcode.New(errcode.InvalidArgument, "right %.40q is unknown; the rights are %s", name, strings.Join(rightNames[:], ", "))
		}
		rights |= 1 << index
	}
	switch clusterRights := rights &^ (RightRead | RightWrite); {
	case rights == 0:
		return 0, errcode.New(errcode.InvalidArgument, "a token needs at least one of the rights %s", strings.Join(rightNames[:], ", "))
	case rights.Has(RightWrite) && !rights.Has(RightRead):
		return 0, errcode.New(errcode.InvalidArgument, "the right write requires the right read, because conflicts and copies reveal objects")
	case prefix != "" && clusterRights != 0:
		return 0, errcode.New(errcode.InvalidArgument, "a token with a prefix cannot have the rights %v, which reveal or affect other keys", clusterRights.GetNames())
	case rights.Has(RightAdmin):
		rights |= RightStatus
	}
	return rights, nil
}

// Has reports whether r includes all of required.
func (r Rights) Has(required Rights) bool { return r&required == required }

// GetNames returns the names of the grantable rights in r.
func (r Rights) GetNames() []string {
	var names []string
	for index, name := range rightNames {
		if r.Has(1 << index) {
			names = append(names, name)
		}
	}
	return names
}
