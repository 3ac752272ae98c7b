package s3gateway

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

var corsMethods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

// corsRule lets the pages of some origins use a bucket. It grants no access: each request still needs a signature.
type corsRule struct {
	ID              string          `xml:",omitempty" json:"id,omitempty"`
	Origins         []string        `xml:"AllowedOrigin" json:"origins"`
	Methods         []string        `xml:"AllowedMethod" json:"methods"`
	Headers         []string        `xml:"AllowedHeader" json:"headers,omitempty"`
	ExposedHeaders  []string        `xml:"ExposeHeader" json:"exposed,omitempty"`
	MaxAgeSeconds   *uint32         `json:"max_age,omitempty"`
	UnknownElements unknownElements `xml:",any" json:"-"`
}

type corsDocument struct {
	XMLName         xml.Name        `xml:"CORSConfiguration"`
	Namespace       string          `xml:"xmlns,attr"`
	Rules           []corsRule      `xml:"CORSRule"`
	UnknownElements unknownElements `xml:",any"`
}

func (c *corsRule) validateRule() error {
	if len(c.Origins) == 0 || len(c.Methods) == 0 {
		return newMalformedXMLError("A CORSRule needs an AllowedOrigin and an AllowedMethod.")
	}
	for _, method := range c.Methods {
		if !slices.Contains(corsMethods, method) {
			return newInvalidArgumentError("The AllowedMethod is %.32q; expected one of %s.", method, corsMethods)
		}
	}
	for _, origin := range c.Origins {
		// A browser sends no path, so such a rule would never match.
		if _, host, _ := strings.Cut(origin, "://"); origin == "" || strings.Count(origin, "*") > 1 || strings.Contains(host, "/") || strings.ContainsAny(origin, " \t\r\n") {
			return newInvalidArgumentError(`The AllowedOrigin is %.200q; expected SCHEME://HOST[:PORT] without a path, and at most one "*".`, origin)
		}
	}
	for _, name := range slices.Concat(c.Headers, c.ExposedHeaders) {
		if !httpguts.ValidHeaderFieldName(name) || strings.Count(name, "*") > 1 {
			return newInvalidArgumentError(`The AllowedHeader or ExposeHeader is %.200q; expected one header name with at most one "*".`, name)
		}
	}
	return c.UnknownElements.refuseElements("a CORSRule")
}

// matchesAnyPattern ignores case. Each pattern has at most one "*".
func matchesAnyPattern(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && strings.HasSuffix(rest, suffix) && (hasWildcard || rest == "")
	})
}

// allowsRequest takes headerList in the form of Access-Control-Request-Headers.
func (c *corsRule) allowsRequest(origin, method, headerList string) bool {
	if !slices.Contains(c.Methods, method) || !matchesAnyPattern(c.Origins, origin) {
		return false
	}
	for name := range strings.SplitSeq(headerList, ",") {
		if name = strings.TrimSpace(name); name != "" && !matchesAnyPattern(c.Headers, name) {
			return false
		}
	}
	return true
}

// applyCORSRules sets the response headers of the first rule that allows r. It precedes authentication, so that a page can read every error.
func applyCORSRules(r *request) (isAllowed bool, err error) {
	origin, method, headerList := r.getHeader("Origin"), r.head.Method(), ""
	if origin == "" {
		return false, nil
	}
	if method == http.MethodOptions {
		method, headerList = r.getHeader("Access-Control-Request-Method"), r.getHeader("Access-Control-Request-Headers")
		r.setHeader("Vary", "Origin, Access-Control-Request-Method, Access-Control-Request-Headers")
	}
	config, err := r.server.bucketConfigs.getConfig(r.ctx, r.server.callers.root, r.bucket, 0)
	index := slices.IndexFunc(config.CORS, func(rule corsRule) bool { return rule.allowsRequest(origin, method, headerList) })
	if index < 0 {
		return false, err
	}
	rule := &config.CORS[index]
	if slices.Contains(rule.Origins, "*") {
		origin = "*"
	} else {
		r.setHeader("Access-Control-Allow-Credentials", "true")
	}
	r.setHeader("Access-Control-Allow-Origin", origin)
	r.setHeader("Access-Control-Allow-Methods", strings.Join(rule.Methods, ", "))
	r.setHeader("Access-Control-Allow-Headers", headerList)
	r.setHeader("Access-Control-Expose-Headers", strings.Join(rule.ExposedHeaders, ", "))
	if rule.MaxAgeSeconds != nil {
		r.setHeader("Access-Control-Max-Age", strconv.FormatUint(uint64(*rule.MaxAgeSeconds), 10))
	}
	return true, nil
}

// answerPreflight needs no signature, so it does not distinguish an absent bucket from one without a matching rule.
func answerPreflight(r *request) error {
	if r.getHeader("Origin") == "" || r.getHeader("Access-Control-Request-Method") == "" {
		return newError(http.StatusBadRequest, "BadRequest", "An OPTIONS request needs the headers Origin and Access-Control-Request-Method.")
	}
	if isAllowed, err := applyCORSRules(r); isAllowed || err != nil {
		return err
	}
	return newError(http.StatusForbidden, "AccessForbidden", "No CORS rule of the bucket allows this origin, method and headers.")
}

func putBucketCORS(r *request) error {
	var document corsDocument
	if err := readConfigDocument(r, &document); err != nil {
		return err
	}
	if len(document.Rules) == 0 || len(document.UnknownElements) > 0 {
		return newMalformedXMLError("A CORS configuration must consist of at least one CORSRule.")
	}
	for index := range document.Rules {
		if err := document.Rules[index].validateRule(); err != nil {
			return err
		}
	}
	return updateBucketConfig(r, func(config *bucketConfig) error {
		config.CORS = document.Rules
		return nil
	})
}

func getBucketCORS(r *request) error {
	config, err := readBucketConfig(r)
	if len(config.CORS) == 0 {
		return cmp.Or[error](err, newError(http.StatusNotFound, "NoSuchCORSConfiguration", "The bucket has no CORS configuration."))
	}
	return r.sendXML(corsDocument{Namespace: xmlNamespace, Rules: config.CORS})
}

func deleteBucketCORS(r *request) error {
	r.response.status = http.StatusNoContent
	return updateBucketConfig(r, func(config *bucketConfig) error {
		config.CORS = nil
		return nil
	})
}
