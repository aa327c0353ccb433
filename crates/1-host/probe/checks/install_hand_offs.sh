# Installs five versions of Java, two of .NET, Puma and Erlang, and builds the services that hand work between threads.
# Source it from the repository's root, after install.sh.
# shellcheck shell=bash disable=SC2154
for package in lib{jetty9,tomcat10-embed,jakarta-annotation-api,httpclient,okhttp,netty}-java erlang-{mochiweb,inets}; do
  dpkg -s "$package" &>/dev/null || need "$package" "$package"
done
need puma puma
for package in openjdk={8,11,21,25} dotnet={8,10}; do conda_with $package; done

hand_offs=$RELAYS/hand-offs
jars=(/usr/share/java/{jetty9-{server,servlet,security,util,util-ajax,http,io},servlet-api,tomcat10-embed-core,jakarta-annotation-api}.jar)
jars+=(/usr/share/java/{httpclient,httpcore,commons-{logging,codec},okhttp,okio}.jar)
jars+=(/usr/share/java/netty-{buffer,codec,codec-http,common,handler,resolver,transport}.jar)
CLASSPATH=$hand_offs:$(IFS=: && echo "${jars[*]}")
export CLASSPATH DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_NOLOGO=1 DOTNET_SYSTEM_GLOBALIZATION_INVARIANT=1

build_hand_offs() (
  mkdir "$hand_offs" && cd "$hand_offs" || exit
  ln -s "$(command -v java)" java17
  for version in 8 11 21 25; do ln -s "$cache/conda-openjdk=$version/bin/java" java$version; done
  "$cache/conda-openjdk=21/bin/javac" -nowarn -source 17 -target 17 -d . "$services"/{others,hand_offs}/*.java
  "$cache/conda-openjdk=21/bin/javac" -nowarn --release 8 -d . "$services"/hand_offs/billing/*.java
  erlc "$services/hand_offs/bookings.erl"
  for version in 8 10; do
    mkdir dotnet$version && ln -s "$cache/conda-dotnet=$version/lib/dotnet/dotnet" dotnet$version/dotnet
    for name in storefront bookings clinic; do
      cp -r "$services/hand_offs/$name" dotnet$version
      DOTNET_CLI_HOME=$PWD dotnet$version/dotnet build --disable-build-servers --verbosity quiet --configuration Release \
        --source . dotnet$version/$name --output dotnet$version/out >build.log || { cat build.log && exit 1; }
    done
  done
)

# They are built again when a source has changed.
[[ ! $(find "$services"/{others,hand_offs} -type f -newer "$hand_offs/.done" 2>/dev/null) ]] || rm "$hand_offs/.done"
once "$hand_offs" build_hand_offs
