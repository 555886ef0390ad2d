# Pushing a tag such as v0.1.0 publishes the wheels and the container image.
# The `pypi` environment must be registered as the project's trusted publisher.
name: release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  wheel:
    strategy:
      matrix:
        runner: [ubuntu-22.04, ubuntu-22.04-arm]
    runs-on: ${{ matrix.runner }}
    steps:
      - uses: actions/checkout@v4
      - name: The tag is the version of both packages
        run: |
          grep -x "version = \"${GITHUB_REF_NAME#v}\"" Cargo.toml
          grep -x "version = \"${GITHUB_REF_NAME#v}\"" python/pyproject.toml
      - run: make wheel
      - run: scripts/try-wheel target/wheels/*.whl
      - uses: actions/upload-artifact@v4
        with:
          name: wheel-${{ matrix.runner }}
          path: target/wheels/*.whl

  publish-wheels:
    needs: wheel
    runs-on: ubuntu-latest
    environment: pypi
    permissions:
      contents: read
      id-token: write
    steps:
      - uses: actions/checkout@v4
      - uses: actions/download-artifact@v4
        with:
          pattern: wheel-*
          path: dist
          merge-multiple: true
      - name: The client alone, for other systems
        run: pip wheel --no-deps --wheel-dir dist ./python
      - uses: pypa/gh-action-pypi-publish@release/v1

  publish-image:
    needs: wheel
    runs-on: ubuntu-latest
    permissions:
      contents: read
      packages: write
    env:
      REGISTRY: ${{ vars.CONTAINER_REGISTRY }}
    steps:
      - uses: actions/checkout@v4
      - uses: docker/login-action@v3
        with:
          registry: ${{ vars.CONTAINER_REGISTRY }}
          username: ${{ secrets.CONTAINER_USER || github.actor }}
          password: ${{ secrets.CONTAINER_PASSWORD || github.token }}
      - run: |
          image=${REGISTRY:?set the variable CONTAINER_REGISTRY}/${GITHUB_REPOSITORY,,}:${GITHUB_REF_NAME#v}
          docker build --file deploy/Dockerfile --tag "$image" .
          docker run --rm "$image" --version
          docker push "$image"
