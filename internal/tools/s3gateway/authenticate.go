package s3gateway

import (
	"cmp"
	"context"
	"net/http"
	"net/mail"
	"strconv"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

const (
	signingTimeLayout    = "20060102T150405Z"
	maxPresignedDuration = 7 * 24 * time.Hour
	defaultRegion        = "us-east-1"
	// emptyCRC32 is the CRC-32 of no bytes.
	emptyCRC32 = "AAAAAA=="
)

// accountSource gives versitygw the secret of one request's access key. Verifying a signature calls
// no other method of auth.IAMService.
type accountSource struct {
	auth.IAMService
	request *request
}

// GetUserAccount implements auth.IAMService.
func (a accountSource) GetUserAccount(accessKeyID string) (auth.Account, error) {
	r := a.request
	acquired, err := r.server.callers.acquireCaller(r.ctx, accessKeyID)
	if err != nil {
		return auth.Account{}, err
	}
	r.resources.caller = acquired
	return auth.Account{Access: accessKeyID, Secret: acquired.token.Secret, Role: auth.RoleUser}, nil
}

// signedHead gives versitygw two headers in the only forms that it accepts. The signature covers them as they were sent.
type signedHead struct{ fiber.Ctx }

// Get implements fiber.Ctx.
func (s signedHead) Get(name string, defaultValue ...string) string {
	value := s.Ctx.Get(name, defaultValue...)
	switch name {
	case "Content-Length":
		return cmp.Or(value, "0")
	case "Date":
		if date, err := mail.ParseDate(value); err == nil {
			return date.UTC().Format(signingTimeLayout)
		}
	}
	return value
}

// authenticateCaller verifies the signature, and sets r.client and r.tokenPrefix. It reads none of
// the body.
func (r *request) authenticateCaller(encodedPath string) (err error) {
	accounts, root, hasBody := accountSource{request: r}, r.server.unusedRoot, r.wire.remainingBytes != 0
	isStreaming := utils.IsStreamingPayload(r.getHeader(payloadHashHeader))
	switch authorization := r.getHeader("Authorization"); {
	case r.hasQuery("AWSAccessKeyId"):
		r.region, err = defaultRegion, r.verifyPresignedV2(accounts, encodedPath)
	case utils.IsPresignedURLAuth(r.head):
		r.region = parseRegion(r.getQuery("X-Amz-Credential"))
		err = middlewares.VerifyPresignedV4Signature(root, accounts, r.region, hasBody)(signedHead{r.head})
		err = cmp.Or(err, validateSigningTime(r.getQuery("X-Amz-Date")))
	case authorization != "":
		r.region = parseRegion(authorization)
		r.framing = framingReader{wire: &r.wire, hasSignedTrailer: r.getHeader(payloadHashHeader) == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"}
		utils.ContextKeyBodyReader.Set(r.head, &r.framing)
		err = middlewares.VerifyV4Signature(root, accounts, r.region, hasBody, true, false)(signedHead{r.head})
		if err == nil && isStreaming {
			r.decoder, _ = utils.ContextKeyBodyReader.Get(r.head).(middlewares.ChecksumReader)
		}
	default:
		err = s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	if err != nil {
		return err
	}
	if err := r.server.anonymous.Listener.AssignConnection(context.Background(), r.wire.connection, r.resources.caller.token.AccessKeyID, 0); err != nil {
		return newError(http.StatusServiceUnavailable, "SlowDown", "%v", err)
	}
	r.server.anonymous.RemoveConnection(r.wire.connection)
	r.tokenPrefix, r.isTokenReadOnly = r.resources.caller.token.Prefix, r.resources.caller.token.ReadOnly
	r.client, err = r.server.callers.getClient(r.ctx, r.resources.caller)
	return err
}

// validateSigningTime refuses a presigned URL from the future, which would outlast the limit of X-Amz-Expires.
func validateSigningTime(text string) error {
	if signingTime, err := time.Parse(signingTimeLayout, text); err != nil || time.Until(signingTime) > maxClockSkew {
		return newError(http.StatusForbidden, "AccessDenied", "The request is not yet valid: X-Amz-Date %q is over %v ahead of the gateway's clock.", text, maxClockSkew)
	}
	return nil
}

// validateExpiryTime gives the Unix time in text the limits of a presigned URL of Signature Version 4.
func validateExpiryTime(text string) error {
	switch second, err := strconv.ParseInt(text, 10, 64); {
	case err != nil || second > time.Now().Add(maxPresignedDuration+maxClockSkew).Unix():
		return newError(http.StatusForbidden, "AccessDenied", "Expires is %q; expected a Unix time at most 7 days ahead of the gateway's clock.", text)
	case second < time.Now().Unix():
		return newError(http.StatusForbidden, "AccessDenied", "Request has expired")
	}
	return nil
}

// parseRegion returns the region of a credential scope, ACCESS_KEY/DATE/REGION/..., which may be
// part of an Authorization header. A cluster has no region, so every region is accepted.
func parseRegion(scope string) string {
	if fields := strings.SplitN(scope, "/", 4); len(fields) == 4 {
		return cmp.Or(fields[2], defaultRegion)
	}
	return defaultRegion
}
