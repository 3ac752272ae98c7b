package s3gateway

import (
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	// maxNoncurrentDays is the longest retention, and applies without a lifecycle rule.
	maxNoncurrentDays = 36_525
	maxRuleIDBytes    = 255

	transitionSizeHeader  = "X-Amz-Transition-Default-Minimum-Object-Size"
	defaultTransitionSize = string(types.TransitionDefaultMinimumObjectSizeAllStorageClasses128k)
)

// lifecycleRule expires the noncurrent versions of a whole bucket. Retentions add up, so one for a prefix could not be shorter.
type lifecycleRule struct {
	ID                          string
	Status                      types.ExpirationStatus
	Prefix                      *string          `json:",omitempty"`
	Filter                      *lifecycleFilter `json:",omitempty"`
	NoncurrentVersionExpiration struct {
		NoncurrentDays  int
		UnknownElements unknownElements `xml:",any" json:"-"`
	}
	Expiration      *markerExpiration `json:",omitempty"`
	UnknownElements unknownElements   `xml:",any" json:"-"`
}

type lifecycleFilter struct {
	Prefix          *string         `json:",omitempty"`
	UnknownElements unknownElements `xml:",any" json:"-"`
}

// markerExpiration describes what always happens: a delete marker expires with the version that it follows.
type markerExpiration struct {
	ExpiredObjectDeleteMarker bool
	UnknownElements           unknownElements `xml:",any" json:"-"`
}

type lifecycleDocument struct {
	XMLName         xml.Name        `xml:"LifecycleConfiguration"`
	Namespace       string          `xml:"xmlns,attr"`
	Rules           []lifecycleRule `xml:"Rule"`
	UnknownElements unknownElements `xml:",any"`
}

func (l *lifecycleRule) validateRule() error {
	filter, expiration := cmp.Or(l.Filter, &lifecycleFilter{}), cmp.Or(l.Expiration, &markerExpiration{ExpiredObjectDeleteMarker: true})
	switch err := cmp.Or(
		l.UnknownElements.refuseElements("a lifecycle rule"), filter.UnknownElements.refuseElements("a lifecycle Filter"),
		expiration.UnknownElements.refuseElements("an Expiration"), l.NoncurrentVersionExpiration.UnknownElements.refuseElements("a NoncurrentVersionExpiration"),
	); {
	case !slices.Contains(l.Status.Values(), l.Status):
		return newMalformedXMLError("The Status of a lifecycle rule is %.32q; expected Enabled or Disabled.", l.Status)
	case len(l.ID) > maxRuleIDBytes:
		return newInvalidArgumentError("The ID of a lifecycle rule has %d bytes; the limit is %d.", len(l.ID), maxRuleIDBytes)
	case err != nil:
		return err
	case aws.ToString(l.Prefix) != "" || aws.ToString(filter.Prefix) != "":
		return newNotImplementedError("a lifecycle rule for a prefix; a rule must cover the whole bucket")
	case !expiration.ExpiredObjectDeleteMarker:
		return newNotImplementedError("the value false of ExpiredObjectDeleteMarker")
	}
	if days := l.NoncurrentVersionExpiration.NoncurrentDays; days < 1 || days > maxNoncurrentDays {
		return newInvalidArgumentError("NoncurrentDays is %d; each lifecycle rule needs a NoncurrentVersionExpiration of 1 to %d days.", days, maxNoncurrentDays)
	}
	return nil
}

// getNoncurrentDuration returns the shortest duration of the enabled rules.
func getNoncurrentDuration(rules []lifecycleRule) time.Duration {
	days := maxNoncurrentDays
	for _, rule := range rules {
		if rule.Status == types.ExpirationStatusEnabled {
			days = min(days, rule.NoncurrentVersionExpiration.NoncurrentDays)
		}
	}
	return time.Duration(days) * 24 * time.Hour
}

func putBucketLifecycle(r *request) error {
	var document lifecycleDocument
	if err := readConfigDocument(r, &document); err != nil {
		return err
	}
	if len(document.Rules) == 0 || len(document.UnknownElements) > 0 {
		return newMalformedXMLError("A lifecycle configuration must consist of at least one Rule.")
	}
	isUsedID := map[string]bool{}
	for index := range document.Rules {
		rule := &document.Rules[index]
		if rule.ID = cmp.Or(rule.ID, rand.Text()); isUsedID[rule.ID] {
			return newInvalidArgumentError("Two lifecycle rules have the ID %q.", rule.ID)
		}
		if err := rule.validateRule(); err != nil {
			return err
		}
		isUsedID[rule.ID] = true
	}
	return updateBucketConfig(r, func(config *bucketConfig) error {
		config.Lifecycle, config.TransitionMinimumSize = document.Rules, r.getHeader(transitionSizeHeader)
		r.setHeader(transitionSizeHeader, cmp.Or(config.TransitionMinimumSize, defaultTransitionSize))
		return nil
	})
}

func getBucketLifecycle(r *request) error {
	config, err := readBucketConfig(r)
	if len(config.Lifecycle) == 0 {
		return cmp.Or[error](err, newError(http.StatusNotFound, "NoSuchLifecycleConfiguration", "The bucket has no lifecycle configuration."))
	}
	r.setHeader(transitionSizeHeader, cmp.Or(config.TransitionMinimumSize, defaultTransitionSize))
	return r.sendXML(lifecycleDocument{Namespace: xmlNamespace, Rules: config.Lifecycle})
}

func deleteBucketLifecycle(r *request) error {
	r.response.status = http.StatusNoContent
	return updateBucketConfig(r, func(config *bucketConfig) error {
		config.Lifecycle, config.TransitionMinimumSize = nil, ""
		return nil
	})
}
