# docker build --build-arg VERSION=$(git describe --tags --always) -t fairfeed .

FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -o /out/fairfeed -ldflags "-s -w -X github.com/fairfeed/fairfeed/internal/base/version.release=$VERSION" ./cmd/fairfeed

FROM scratch
# Sinks verify their destinations with these.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/fairfeed /usr/local/bin/
USER 65532:65532
EXPOSE 7480
ENTRYPOINT ["fairfeed"]
