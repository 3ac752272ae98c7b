package storage

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
	"golang.org/x/sync/semaphore"
)

const (
	s3Scheme        = "s3://"
	maxAttemptCount = 5
	maxRetryDelay   = 4 * time.Second
	// stallTimeout ends a request that has neither sent nor received a byte.
	stallTimeout           = time.Minute
	maxIdleConnectionCount = 512
)

// s3URLPattern captures the bucket and the path, which is not percent-encoded.
var s3URLPattern = regexp.MustCompile(`^s3://([A-Za-z0-9][\w.-]*)((?:/[^/]+)*)/?$`)

// IsS3URL reports whether location is meant for OpenS3.
func IsS3URL(location string) bool { return strings.HasPrefix(location, s3Scheme) }

// ParseS3URL returns the bucket of location, and its key prefix, which is empty or ends with "/".
func ParseS3URL(location string) (bucket, prefix string, err error) {
	match := s3URLPattern.FindStringSubmatch(location)
	if match == nil || strings.Contains(location+"/", "/./") || strings.Contains(location+"/", "/../") {
		return "", "", errors.New("the URL is not s3://BUCKET/PATH; it has no host, port or credentials, and no empty or relative segment")
	}
	return match[1], strings.TrimPrefix(match[2]+"/", "/"), nil
}

// OpenS3 returns the Storage at an s3:// URL, whose requests end with ctx. The credentials and the region come from the
// environment and the files of the AWS tools, and so does the server unless endpoint is set. The instance metadata
// service is used only if AWS_EC2_METADATA_DISABLED is "false".
func OpenS3(ctx context.Context, location, endpoint string) (Storage, error) {
	bucket, prefix, err := ParseS3URL(location)
	if err != nil {
		return nil, err
	}
	awsConfig, err := config.LoadDefaultConfig(ctx, setLoadOptions)
	if err != nil {
		return nil, fmt.Errorf("load the S3 configuration: %w", err)
	}
	if _, err := awsConfig.Credentials.Retrieve(ctx); err != nil {
		return nil, fmt.Errorf("no S3 credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE: %w", err)
	}
	client := s3.NewFromConfig(awsConfig, func(options *s3.Options) {
		if endpoint != "" {
			options.BaseEndpoint = &endpoint
		}
		options.UsePathStyle = options.BaseEndpoint != nil
		options.APIOptions = append(options.APIOptions, excludeEncodingFromSignature)
	})
	files := &s3Storage{ctx: ctx, leaseClient: client, bucket: bucket, prefix: prefix, lease: newS3Lease(), extraParts: semaphore.NewWeighted(maxExtraPartCount)}
	files.client = s3.New(client.Options(), s3.WithAPIOptions(files.addLeaseCheck))
	return files, nil
}

// excludeEncodingFromSignature sets Accept-Encoding only after the signing step, since some servers' front ends rewrite it.
func excludeEncodingFromSignature(stack *middleware.Stack) error {
	setEncoding, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	if err != nil {
		return err
	}
	return stack.Finalize.Insert(setEncoding, "Signing", middleware.After)
}

func setLoadOptions(options *config.LoadOptions) error {
	options.DefaultRegion, options.Logger = "us-east-1", logging.Nop{}
	// Every server checks Content-MD5, and many refuse the newer checksums.
	options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	options.Retryer = func() aws.Retryer {
		return retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxAttempts, options.MaxBackoff, options.RateLimiter = maxAttemptCount, maxRetryDelay, ratelimit.None
		})
	}
	options.HTTPClient = awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		dial := transport.DialContext
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			if socket, isTCP := connection.(*net.TCPConn); isTCP {
				// Otherwise the kernel would deliver the request of a canceled attempt or a killed process once a partition ends.
				if err := socket.SetLinger(0); err != nil {
					return nil, errors.Join(err, socket.Close())
				}
			}
			return stallLimitedConnection{connection}, nil
		}
	})
	if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "false") {
		// The defaults mode "auto" would ask the metadata service for the region.
		options.EC2IMDSClientEnableState, options.DefaultsModeOptions.Mode = imds.ClientDisabled, aws.DefaultsModeLegacy
		options.EC2RoleCredentialOptions = func(options *ec2rolecreds.Options) { options.Client = disabledMetadataClient{} }
	}
	return nil
}

type disabledMetadataClient struct{}

func (disabledMetadataClient) GetMetadata(context.Context, *imds.GetMetadataInput, ...func(*imds.Options)) (*imds.GetMetadataOutput, error) {
	return nil, errors.New("an instance role is used only with AWS_EC2_METADATA_DISABLED=false")
}

// stallLimitedConnection extends the deadline of both directions with each call, since a read is pending throughout an upload.
type stallLimitedConnection struct{ net.Conn }

func (c stallLimitedConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout)) // Read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c stallLimitedConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout)) // Write reports a closed connection.
	return c.Conn.Write(data)
}
