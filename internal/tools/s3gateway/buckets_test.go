package s3gateway_test

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"
)

func (f *fixture) requireBuckets(client *s3.Client, expected ...string) {
	f.Helper()
	var names []string
	for pages := s3.NewListBucketsPaginator(client, &s3.ListBucketsInput{MaxBuckets: new(int32(2))}); pages.HasMorePages(); {
		page, err := pages.NextPage(f.ctx)
		f.requireNoError(err)
		for _, listed := range page.Buckets {
			names = append(names, *listed.Name)
		}
	}
	f.requireEqual("the set of buckets", names, expected)
}

func TestOnlyAnEmptyBucketHasAMarker(t *testing.T) {
	f := startFixture(t)
	f.requireNativeKeys("acme/")
	_, err := f.client.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: new(bucket)})
	f.requireCode(err, "BucketAlreadyOwnedByYou")
	listing, err := f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: new(bucket)})
	f.requireNoError(err)
	f.requireEqual("key count", *listing.KeyCount, int32(0))
	_, err = f.client.GetObject(f.ctx, newGetInput("key"))
	f.requireCode(err, "NoSuchKey")

	for range 2 {
		f.putObject("key", nil)
		f.putObject("key", nil)
		f.requireNativeKeys("acme/key")
		_, err = f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})
		f.requireCode(err, "BucketNotEmpty")
		_, err = f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("key")})
		f.requireNoError(err)
		f.requireNativeKeys("acme/")
	}

	f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("abandoned")}, []byte("part"))
	_, err = f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})
	f.requireNoError(err)
	_, err = f.client.HeadBucket(f.ctx, &s3.HeadBucketInput{Bucket: new(bucket)})
	f.requireCode(err, "NotFound")
	_, err = f.client.PutObject(f.ctx, newPutInput("key", nil))
	f.requireCode(err, "NoSuchBucket")
	_, err = f.client.GetObject(f.ctx, newGetInput("key"))
	f.requireCode(err, "NoSuchBucket")
	_, err = f.client.ListObjects(f.ctx, &s3.ListObjectsInput{Bucket: new(bucket)})
	f.requireCode(err, "NoSuchBucket")
	_, err = f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})
	f.requireCode(err, "NoSuchBucket")
	_, err = f.client.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: new("Not_Valid")})
	f.requireCode(err, "InvalidBucketName")
	f.requireNativeKeys()
}

func TestNativePrefixesAreBuckets(t *testing.T) {
	f := startFixture(t)
	f.putNativeObjects("A/key", "acme-2/key", "top-level-object", "zeta/a/b", "/no-bucket")
	f.requireBuckets(f.client, "A", "acme-2", "acme", "zeta")
	f.requireBody(&s3.GetObjectInput{Bucket: new("A"), Key: new("key")}, []byte("A/key"))
	location, err := f.client.GetBucketLocation(f.ctx, &s3.GetBucketLocationInput{Bucket: new("zeta")})
	f.requireNoError(err)
	f.requireEqual("location", string(location.LocationConstraint), "eu-central-1")
	versioning, err := f.client.GetBucketVersioning(f.ctx, &s3.GetBucketVersioningInput{Bucket: new("zeta")})
	f.requireNoError(err)
	f.requireEqual("versioning", string(versioning.Status), "")
}

func TestConcurrentDeletesKeepTheBucket(t *testing.T) {
	f := startFixture(t)
	var keys []string
	for index := range 150 {
		keys = append(keys, fmt.Sprintf("native/%03d", index))
	}
	f.putNativeObjects(keys...)
	var deletes errgroup.Group
	deletes.SetLimit(16)
	for _, key := range keys {
		deletes.Go(func() error {
			_, err := f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: new("native"), Key: new(key[len("native/"):])})
			return err
		})
	}
	f.requireNoError(deletes.Wait())
	f.requireNativeKeys("acme/", "native/")
}

func TestBucketOutlivesANativeDeleteOfItsLastObject(t *testing.T) {
	f := startFixture(t)
	f.putNativeObjects("acme-2/key", "beta/key", "zeta/key")
	// The bucket "beta" has no record until its first S3 put, like one of an earlier release.
	for _, name := range []string{"acme", "beta", "acme"} {
		f.requireNoError(discardResult(f.client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: &name, Key: new("key")})))
		f.requireNoError(discardResult(f.native.DeletePrefix(f.ctx, name+"/")))
		f.requireBuckets(f.client, "acme-2", "acme", "beta", "zeta")
	}
	f.requireCode(discardResult(f.client.GetObject(f.ctx, newGetInput("key"))), "NoSuchKey")
	f.requireNoError(discardResult(f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: new(bucket)})))
	f.requireNoError(deleteKey(f.ctx, f.client, nil))
	f.requireCode(newBucketCreation(bucket)(f.ctx, f.client, nil), "BucketAlreadyOwnedByYou")
	f.requireNoError(newBucketDeletion(bucket)(f.ctx, f.client, nil))
	f.requireBuckets(f.client, "acme-2", "beta", "zeta")
}

func TestPutFailsIfItsBucketIsDeletedAndCreatedAgain(t *testing.T) {
	f := startFixture(t, withCommitDelays)
	stalledClient := f.client
	f.startGateway()
	delay, result := f.commits.DelayNextCommit(f.ctx), make(chan error, 1)
	go func() { result <- newPutWrite("body")(f.ctx, stalledClient, nil) }()
	delay.WaitForCommit()
	f.requireNoError(newBucketDeletion(bucket)(f.ctx, f.client, nil))
	f.requireNoError(newBucketCreation(bucket)(f.ctx, f.client, nil))
	delay.ReleaseCommit()
	f.requireCode(<-result, "NoSuchBucket")
}

func TestObjectsThatResembleUploadsAreListed(t *testing.T) {
	f := startFixture(t)
	const header = "Content-Type: application/x-quire-s3-upload"
	for _, key := range []string{"mirror/.quire-s3/notes", ".quire-s3/uploads/notes", ".quire-s3/parts/a/b"} {
		code, _ := f.sendSigned("PUT /acme/"+key, "body", header)
		f.requireEqual("the error of the put", code, "")
		_, listing := f.sendSigned("GET /acme", "")
		f.requireSubstring(listing, "<Key>"+key+"</Key>")
		f.requireCode(newBucketDeletion(bucket)(f.ctx, f.client, nil), "BucketNotEmpty")
	}
	code, _ := f.sendSigned("PUT /acme/.quire-s3/parts/a/00001", "body", header)
	f.requireEqual("the error of a put with the key of a part", code, "InvalidArgument")
}

func TestCreationOfAnExistingBucketSucceedsInTheDefaultRegion(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	id := f.putVersion("key", "1")
	_, err := f.client.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: new(bucket)}, func(options *s3.Options) { options.Region = "us-east-1" })
	f.requireNoError(err)
	f.requireEqual("the versions", f.listVersions("", "", 10).objects, []string{formatVersion("key", id, true, 1)})
	f.requireEqual("the native keys", f.listNativeKeys(""), []string{"acme/key"})
}
