package s3gateway

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"
)

// signedV2Parameters are the query parameters that Signature Version 2 covers, in sorted order.
var signedV2Parameters = []string{
	"accelerate", "acl", "analytics", "cors", "delete", "inventory", "lifecycle", "location", "logging", "metrics", "notification",
	"object-lock", "partNumber", "policy", "replication", "requestPayment", "response-cache-control", "response-content-disposition",
	"response-content-encoding", "response-content-language", "response-content-type", "response-expires", "restore", "select",
	"select-type", "tagging", "torrent", "uploadId", "uploads", "versionId", "versioning", "versions", "website",
}

// errUnsignedListing also answers a URL without a prefix, since its holder may have removed one.
var errUnsignedListing = newError(http.StatusForbidden, "AccessDenied", "Signature Version 2 does not sign the prefix of a listing. "+
	"Presign it with Signature Version 4: in boto3, pass config=Config(signature_version='s3v4') to the client.")

// isListing reports whether r may list buckets, objects, versions or uploads. The two exceptions are signed, and take no other parameter.
func (r *request) isListing() bool {
	return r.key == "" && r.head.Method() == http.MethodGet && !r.hasQuery("location") && !r.hasQuery("versioning")
}

// verifyPresignedV2 verifies a presigned URL of Signature Version 2, and then removes its parameters from the query.
// encodedPath is the path as the caller sent it.
func (r *request) verifyPresignedV2(accounts accountSource, encodedPath string) error {
	accessKeyID, signature := r.getQuery("AWSAccessKeyId"), r.getQuery("Signature")
	if err := validateExpiryTime(r.getQuery("Expires")); err != nil {
		return err
	}
	account, err := accounts.GetUserAccount(accessKeyID)
	if errors.Is(err, auth.ErrNoSuchUser) {
		return s3err.GetInvalidAccessKeyIdErr(accessKeyID)
	} else if err != nil {
		return err
	}
	query := r.head.Request().URI().QueryArgs()
	for _, name := range []string{"content-md5", "content-type"} {
		if value := r.getQuery(name); value != "" && r.getHeader(name) == "" && httpguts.ValidHeaderFieldValue(value) {
			r.head.Request().Header.Set(name, value)
		}
		query.Del(name)
	}
	signedHeaders := r.formatSignedV2Headers()
	if !slices.ContainsFunc(r.formatSignedV2Resources(encodedPath), func(resource string) bool {
		digest := hmac.New(sha1.New, []byte(account.Secret))
		digest.Write([]byte(signedHeaders + resource))
		return hmac.Equal([]byte(signature), base64.StdEncoding.AppendEncode(nil, digest.Sum(nil)))
	}) {
		return newError(http.StatusForbidden, "SignatureDoesNotMatch", "The Signature is not that of this request with the secret of %q.", accessKeyID)
	}
	if r.isListing() {
		return errUnsignedListing
	}
	for _, name := range []string{"AWSAccessKeyId", "Expires", "Signature"} {
		query.Del(name)
	}
	return nil
}

// formatSignedV2Headers includes every x-amz- header and parameter, so that a holder of the URL can add none.
func (r *request) formatSignedV2Headers() string {
	valuesByName := map[string][]string{}
	for encodedName, value := range r.head.Request().Header.All() {
		name := string(bytes.ToLower(encodedName))
		valuesByName[name] = append(valuesByName[name], string(value))
	}
	for encodedName, value := range r.head.Request().URI().QueryArgs().All() {
		if name, text := string(bytes.ToLower(encodedName)), string(bytes.TrimSpace(value)); !slices.Contains(valuesByName[name], text) {
			valuesByName[name] = append(valuesByName[name], text)
		}
	}
	lines := []string{r.head.Method(), r.getHeader("Content-Md5"), r.getHeader("Content-Type"), r.getQuery("Expires")}
	for _, name := range slices.Sorted(maps.Keys(valuesByName)) {
		if strings.HasPrefix(name, "x-amz-") {
			lines = append(lines, name+":"+strings.Join(valuesByName[name], ","))
		}
	}
	return strings.Join(lines, "\n") + "\n"
}

// formatSignedV2Resources returns each form in which SDKs sign the path and the parameters of the request.
func (r *request) formatSignedV2Resources(encodedPath string) []string {
	var parameters []string
	for _, name := range signedV2Parameters {
		if value := r.getQuery(name); value != "" {
			parameters = append(parameters, name+"="+value)
		} else if r.hasQuery(name) {
			parameters = append(parameters, name)
		}
	}
	resources := []string{encodedPath}
	if r.key == "" {
		resources = append(resources, encodedPath+"/")
	}
	// botocore takes the parameter that selects some operations for a part of the path.
	for _, selector := range []string{"list-type=2", "delete", "location", "tagging", "uploads", "versioning", "versions"} {
		if r.hasQuery(strings.TrimSuffix(selector, "=2")) {
			resources = append(resources, encodedPath+"?"+selector)
		}
	}
	for index := 0; index < len(resources) && len(parameters) > 0; index++ {
		resources[index] += "?" + strings.Join(parameters, "&")
	}
	return resources
}
