FROM golang:1.26.8 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -tags grpcnotrace -trimpath -ldflags='-s -w' -o image/usr/local/bin/ ./cmd/quire ./cmd/quire-s3 \
 && install -D -m 644 /etc/ssl/certs/ca-certificates.crt image/etc/ssl/certs/ca-certificates.crt \
 && install -d -m 1777 image/tmp \
 && install -d -o 65532 -g 65532 image/var/lib/quire \
 && scripts/copy-licenses.sh image/licenses

FROM scratch
COPY --from=build /source/image/ /
ENV PATH=/usr/local/bin
USER 65532:65532
VOLUME /var/lib/quire
EXPOSE 7400
ENTRYPOINT ["quire"]
